package record

import (
	"slices"
	"sort"

	"github.com/kernwick/kernwick/client"
)

// listVersions returns the messages of ArtifactSender that the application of device got, without the gap notices.
func (v *Verifier) listVersions(device string) []*Handoff {
	return slices.DeleteFunc(slices.Clone(v.handoffsByStream[streamKey{device: device, sender: ArtifactSender}]), func(h *Handoff) bool { return h.GapStart != 0 })
}

// checkVersion expects that a device gets only the bytes of a version that has been offered, and that of a rollout only in its wave.
func (v *Verifier) checkVersion(h *Handoff) {
	offers := v.offersByVersion[h.Key]
	isOffered := len(offers) > 0 && offers[0].Checksum == h.Checksum && offers[0].Start <= h.Time
	v.expectRule("artifact_intact", isOffered, "%+v", h)
	if isOffered && offers[0].Canary != "" && offers[0].Canary != h.Device {
		v.expectRule("rollout_waves", slices.ContainsFunc(v.listVersions(offers[0].Canary), func(first *Handoff) bool {
			return first.Key == h.Key && first.Statement == StatementHandled && first.Time+RolloutSoak <= h.Time
		}), "%+v precedes the soak of %+v", h, offers[0])
	}
}

// mayRunOnSnapshots reports whether the voters may have run on rolled-back volumes in period, and so have answered from an earlier state.
func (v *Verifier) mayRunOnSnapshots(period Interval) bool {
	return slices.ContainsFunc(v.faults, func(f *Fault) bool {
		return f.Action == ActionRollBackVolumes && slices.ContainsFunc(v.periodsByKind[PeriodRecovery], func(recovery *Period) bool {
			return f.contains(recovery.Interval) && period.overlaps(Interval{f.Start, recovery.End})
		})
	})
}

func (v *Verifier) checkArtifactStatus(status *ArtifactStatus) {
	if v.mayRunOnSnapshots(status.Interval) {
		return
	}
	for _, peer := range status.Peers {
		v.coverage["artifact "+string(peer.State)+" "+peer.Cause]++
		isAssigned := slices.ContainsFunc(v.offersByVersion[peer.Assigned], func(offer *Offer) bool { return offer.overlaps(status.Interval) })
		v.expectRule("artifact_assigned", isAssigned, "%+v from %d to %d", peer, status.Start, status.End)
		if peer.State == client.ArtifactCurrent || status.IsComplete {
			v.expectRule("artifact_current", peer.State == client.ArtifactCurrent && v.mayHaveVersion(peer, status),
				"%+v at level %s from %d to %d, complete: %t", peer, status.Level, status.Start, status.End, status.IsComplete)
		}
	}
}

// mayHaveVersion reports whether the assigned version may be the last one that the application of peer has handled during status or,
// at the level delivered, the last one that its node has stored.
func (v *Verifier) mayHaveVersion(peer client.ArtifactPeer, status *ArtifactStatus) bool {
	versions, unread := v.listVersions(peer.Name), Interval{0, MaxTimestamp}
	if latest := sort.Search(len(versions), func(index int) bool { return versions[index].Time >= status.Start }) - 1; latest >= 0 {
		versions, unread.Start = versions[latest:], versions[latest].Time
	}
	for _, h := range versions {
		if offers := v.offersByVersion[h.Key]; len(offers) > 0 && offers[0].Start > status.End {
			unread.End = h.Time
			break
		}
		if h.Key == peer.Assigned && (status.Level != client.LevelApplied || h.Statement == StatementHandled && h.Time <= status.End) {
			return true
		}
	}
	return status.Level != client.LevelApplied && (v.hasLostDisk(peer.Name, unread) || v.mayBeImpersonated(peer.Name, status.Interval))
}

// mayBeImpersonated reports whether a clone of device, whose receipts count, may have been its latest start in period.
func (v *Verifier) mayBeImpersonated(device string, period Interval) bool {
	return slices.ContainsFunc(v.answersByMachine[machineKey{device, true}], func(a *ZoneAnswer) bool {
		return a.StartedAt <= period.End && slices.ContainsFunc(v.periodsByKind[PeriodClone], func(clone *Period) bool {
			return clone.Start == v.findNextStart(PeriodClone, a.StartedAt) && period.Start <= clone.End
		})
	})
}
