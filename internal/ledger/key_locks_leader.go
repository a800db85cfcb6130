package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/members"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// lockMonitor is the soft state of one leader about the key locks.
type lockMonitor struct {
	members []monitoredKey
	// The locks need no scan while memberTable.LockVersion is scannedVersion, until nextScanAt.
	scannedVersion uint64
	nextScanAt     monotonic.Time
	// hasWaitingStart means that the last scan found one. The wait for its predecessor counts from the next command.
	hasWaitingStart bool
	// nextSuspensionAt is when proposeSuspensions must look for silent robots again.
	nextSuspensionAt monotonic.Time
}

type monitoredKey struct {
	// reportedAt is when a relay last reported a start that was not waiting for the key, or 0.
	reportedAt monotonic.Time
	// heardAt is when a relay last reported any start on an accepted machine, or 0.
	heardAt         monotonic.Time
	isGrantInFlight bool
	// machineRefusedAt is when a machine that the binding refuses last used the key, or 0.
	machineRefusedAt monotonic.Time
}

func (m *lockMonitor) editKey(index memberset.Index) *monitoredKey {
	if missingCount := int(index) + 1 - len(m.members); missingCount > 0 {
		m.members = append(m.members, make([]monitoredKey, missingCount)...)
	}
	return &m.members[index]
}

// isRefusingMachine reports whether a machine that the member's binding refuses still runs.
func (m *lockMonitor) isRefusingMachine(now monotonic.Time, index memberset.Index) bool {
	refusedAt := m.editKey(index).machineRefusedAt
	return refusedAt != 0 && now.Sub(refusedAt) < protocol.SilenceTimeout
}

func (s submission) submitStartReport(report *protocol.StartReport) *protocol.Error {
	s.proposeCapabilities(s.now, report)
	response := &protocol.Response{IncompleteStarts: s.state.ListIncompleteStarts(report)}
	// A leader that has just resumed from a pause may yet read old packets, so it states only a time that a quorum has confirmed.
	if confirmedAt := s.group.CurrentAt(); confirmedAt != 0 {
		s.clock.ObserveDeviceClocks(s.now, report)
		s.observeStarts(s.now, report.Periods)
		s.clock.CheckDeviceLeads(s.now, report)
		response.Time = s.readTime(confirmedAt)
	}
	s.call.SendResponse(response)
	return nil
}

// observeStarts ignores a refused proposal, since a running start is reported again.
func (r *Replica) observeStarts(now monotonic.Time, periods []protocol.SightingPeriod) {
	var changes fsm.LockChanges
	for _, period := range periods {
		since := ledgertime.UnknownPast
		if period.Since != (protocol.Time{}) && period.Since.Timeline == r.state.Timeline {
			since = period.Since.Upper
			r.clock.ObserveLowerBound(now, since)
		}
		for _, start := range period.Starts {
			heard := fsm.Sighting{Start: start, HeardAfter: since}
			if r.state.Own.Index.Live().Contains(start.Member) && r.observeStart(now, heard) && len(changes.Sightings) < protocol.MaxLockChangeCount {
				changes.Sightings = append(changes.Sightings, heard)
			}
		}
	}
	if len(changes.Sightings) == 0 {
		return
	}
	duplicates := r.Roster().Duplicates
	_ = r.proposeCommand(now, &fsm.Command{Locks: &changes}, func(monotonic.Time, fsm.Result) {
		for index := range r.Roster().Duplicates.Difference(duplicates).All() {
			r.config.Logger.Warn("duplicate identity: several machines use one key; switch off the copy and run `kernwick members confirm`",
				"name", r.Roster().Members[index].Name)
		}
	})
}

// observeStart reports whether heard would change the state.
func (r *Replica) observeStart(now monotonic.Time, heard fsm.Sighting) (isChanging bool) {
	index, incarnation := heard.Start.Member, heard.Start.Incarnation
	enrolled, member, key := &r.Roster().Members[index], &r.state.Members.States[index], r.leadership.locks.editKey(index)
	isAccepted := enrolled.AcceptsMachine(heard.Start.MachineID)
	if isAccepted {
		key.heardAt = now
	}
	if incarnation == 0 {
		return r.state.NeedsMarker(index)
	}
	if !isAccepted {
		key.machineRefusedAt = now
		return member.IsNewRefusedMachine(heard.Start.MachineID)
	}
	if found, isFound := r.state.FindStartEvidence(index, incarnation); isFound && incarnation > member.Lock.Latest {
		r.haltOnEvidence(now, found)
		return false
	}
	r.leadership.registrations.recordReport(now, heard.Start)
	if member.Lock.State != keylock.Waiting || incarnation != member.Lock.Start {
		key.reportedAt = now
	}
	isReturning := member.IsSuspended && incarnation == member.Lock.GetHolder()
	return isReturning || member.Lock.Apply(heard.ToEvent(), keylock.Time(r.state.Stamp.Upper)) != member.Lock
}

// proposeGrants gives each key whose other starts are silent to the waiting one. It returns the time of the next grant.
func (r *Replica) proposeGrants(now monotonic.Time) monotonic.Time {
	monitor, members := &r.leadership.locks, &r.state.Members
	if monitor.scannedVersion == members.LockVersion && now < monitor.nextScanAt {
		return monitor.nextScanAt
	}
	monitor.scannedVersion, monitor.nextScanAt, monitor.hasWaitingStart = members.LockVersion, monotonic.Never, false
	var grants []fsm.Grant
	for index := range r.state.Own.Index.Live().All() {
		lock, key := members.States[index].Lock, monitor.editKey(index)
		if lock.State != keylock.Waiting || key.isGrantInFlight {
			continue
		}
		monitor.hasWaitingStart = true
		if grantAt := r.computeGrantTime(now, index); now < grantAt || len(grants) == protocol.MaxLockChangeCount {
			monitor.nextScanAt = min(monitor.nextScanAt, max(grantAt, now))
		} else {
			grants = append(grants, fsm.Grant{Member: index, Incarnation: lock.Start})
		}
	}
	if len(grants) == 0 {
		return monitor.nextScanAt
	}
	finishGrants := func(monotonic.Time, fsm.Result) {
		for _, granted := range grants {
			monitor.editKey(granted.Member).isGrantInFlight = false
		}
		monitor.nextScanAt = 0
	}
	if r.proposeCommand(now, &fsm.Command{Locks: &fsm.LockChanges{Grants: grants}}, finishGrants) != nil {
		monitor.nextScanAt = now.Add(busyRetryDelay)
		return monitor.nextScanAt
	}
	for _, granted := range grants {
		monitor.editKey(granted.Member).isGrantInFlight = true
	}
	return monitor.nextScanAt
}

// computeGrantTime returns when the other starts of a member will have been silent for long enough. The wait gives
// a running one the time to show itself before a zone is clear, so only robots have it.
func (r *Replica) computeGrantTime(now monotonic.Time, index memberset.Index) monotonic.Time {
	if !r.state.IsRobot(index) {
		return now
	}
	lead := r.leadership
	waitedSince := now.Add(-time.Duration(r.clock.GetUpper(now) - ledgertime.Upper(r.state.Members.States[index].Lock.WaitingSince)))
	// This leader has no report from before its election. If the start was waiting then, the silence counts from its registration.
	silentSince := max(min(lead.startedAt, waitedSince), lead.locks.editKey(index).reportedAt)
	return max(silentSince.Add(protocol.SilenceTimeout), lead.startedAt.Add(firstReportsTimeout))
}

// proposeCapabilities ignores a refusal, since ListIncompleteStarts then asks again.
func (r *Replica) proposeCapabilities(now monotonic.Time, report *protocol.StartReport) {
	var missing []protocol.StartCapabilities
	for _, start := range report.Capabilities {
		if len(missing) < members.MaxIncompleteStartCount && r.state.IsStartIncomplete(start.Member, start.Incarnation) {
			missing = append(missing, start)
		}
	}
	if len(missing) > 0 {
		_ = r.proposeCommand(now, &fsm.Command{Capabilities: missing}, func(monotonic.Time, fsm.Result) {})
	}
}
