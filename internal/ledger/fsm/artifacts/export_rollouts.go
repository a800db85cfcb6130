package artifacts

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func importLevel(needsApplied bool) protocol.Level {
	if needsApplied {
		return protocol.LevelApplied
	}
	return protocol.LevelDelivered
}

func exportStage(s *protocol.Stage) *export.Stage {
	if s == nil {
		return nil
	}
	return &export.Stage{
		Waves: s.Waves, StartedCount: s.StartedCount, IsOpen: s.IsOpen, Window: export.Window{s.Window.Start, s.Window.End}, NeedsApplied: s.Level == protocol.LevelApplied,
	}
}

func importStage(s *export.Stage) *protocol.Stage {
	if s == nil {
		return nil
	}
	return &protocol.Stage{
		Waves: s.Waves, StartedCount: s.StartedCount, IsOpen: s.IsOpen, Window: protocol.Window{Start: s.Window[0], End: s.Window[1]}, Level: importLevel(s.NeedsApplied),
	}
}

func exportAdmission(a admission) export.Admission {
	return export.Admission{
		Rollout: exportRevision(a.Rollout), Members: a.Members, Retried: a.Retried, Deferred: a.Deferred, OpenedCount: a.OpenedCount,
		Failed: a.Failed, Unknown: a.Unknown,
	}
}

func importAdmission(a export.Admission) admission {
	return admission{
		Rollout: importRevision(a.Rollout), Members: a.Members, Retried: a.Retried, Deferred: a.Deferred, OpenedCount: a.OpenedCount,
		Failed: a.Failed, Unknown: a.Unknown,
	}
}

func exportRecord(r protocol.AdmissionRecord) export.AdmissionRecord {
	return export.AdmissionRecord{Site: r.Site, Rollout: exportRevision(r.Rollout), Members: r.Members, Failed: r.Failed, Unknown: r.Unknown, IsFinal: r.IsFinal}
}

func importRecord(r export.AdmissionRecord) protocol.AdmissionRecord {
	return protocol.AdmissionRecord{Site: r.Site, Rollout: importRevision(r.Rollout), Members: r.Members, Failed: r.Failed, Unknown: r.Unknown, IsFinal: r.IsFinal}
}

func exportRollout(r protocol.Rollout) export.Rollout {
	t := &r.Terms
	return export.Rollout{
		Start: exportRevision(r.Start), Version: exportVersion(r.Version), To: t.To, Waves: t.Waves, AssignmentID: t.AssignmentID, Priority: t.Priority,
		Soak: t.Soak, Threshold: export.Share{t.Threshold.Count, t.Threshold.PartsPerMillion}, MaxFailed: export.Share{t.MaxFailed.Count, t.MaxFailed.PartsPerMillion},
		NeedsApplied: t.Level == protocol.LevelApplied, Window: export.Window{t.Window.Start, t.Window.End},
		State: r.State.String(), Reason: r.Reason, StartedCount: r.StartedCount, RemainingSoak: r.RemainingSoak,
		StartedAt: int64(r.StartedAt), ChangedAt: int64(r.ChangedAt), LossCount: r.LossCount,
		Counts: convertAll(r.Counts, func(c protocol.WaveCounts) [5]int {
			return [5]int{c.Current, c.Failed, c.Offline, c.Pending, c.Waiting}
		}),
	}
}

// importRollout panics for an unknown state, which the importer reports as damage.
func importRollout(r export.Rollout) protocol.Rollout {
	state := slices.Index(protocol.RolloutStateNames, r.State)
	if state < 0 {
		panic("a rollout has the unknown state " + r.State)
	}
	return protocol.Rollout{
		Start: importRevision(r.Start), Version: importVersion(r.Version),
		Terms: protocol.RolloutTerms{
			To: r.To, Waves: r.Waves, AssignmentID: r.AssignmentID, Priority: r.Priority, Soak: r.Soak,
			Threshold: protocol.Threshold{Count: r.Threshold[0], PartsPerMillion: r.Threshold[1]},
			MaxFailed: protocol.FailureBudget{Count: r.MaxFailed[0], PartsPerMillion: r.MaxFailed[1]},
			Level:     importLevel(r.NeedsApplied), Window: protocol.Window{Start: r.Window[0], End: r.Window[1]},
		},
		State: protocol.RolloutState(state), Reason: r.Reason, StartedCount: r.StartedCount, RemainingSoak: r.RemainingSoak,
		StartedAt: ledgertime.Wall(r.StartedAt), ChangedAt: ledgertime.Wall(r.ChangedAt), LossCount: r.LossCount,
		Counts: convertAll(r.Counts, func(c [5]int) protocol.WaveCounts {
			return protocol.WaveCounts{Current: c[0], Failed: c[1], Offline: c[2], Pending: c[3], Waiting: c[4]}
		}),
	}
}
