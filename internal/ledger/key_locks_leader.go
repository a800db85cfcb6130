package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

// Relays report which starts they hear. From that the leader finds duplicates, and ends the wait of a new start.
// Both can only delay a lease or a clearance, so a lost or late report never gives a wrong answer.
const (
	// StartReportInterval is the period of a relay's StartReport.
	StartReportInterval = 500 * time.Millisecond
	// silenceTimeout is how long all other starts of a robot must be silent before a new one gets its key.
	// A copy can replace both links of a running start, which dials again only when their credit lapses.
	silenceTimeout = credit.Lease + 3*StartReportInterval
	// firstReportsTimeout lets relays find a new leader and repeat the sightings that its predecessor has not answered.
	firstReportsTimeout = 2 * StartReportInterval
	// MaxSightingPeriodCount bounds a StartReport. A running start is heard in at least one of that many periods.
	MaxSightingPeriodCount = int(silenceTimeout/StartReportInterval) + 1
	// maxLockChangeCount bounds the grants and the sightings of one command.
	maxLockChangeCount = 1024
)

// StartReport has the sightings of a relay that no leader has answered, oldest first.
// It is answered with IncompleteStarts, and with the Time by which the relay dates later sightings.
type StartReport struct {
	Periods []SightingPeriod `cbor:"1,keyasint,omitempty"`
	// Samples are from polls that arrived after SampledSince.
	Samples      []ClockSample `cbor:"2,keyasint,omitempty"`
	SampledSince Time          `cbor:"3,keyasint,omitzero"`
	// Capabilities answers the last Response.IncompleteStarts.
	Capabilities []StartCapabilities `cbor:"4,keyasint,omitempty"`
}

// SightingPeriod lists starts from which a relay has received data after the time Since.
type SightingPeriod struct {
	_      struct{} `cbor:",toarray"`
	Since  Time
	Starts []receipt.Start
}

// lockMonitor is the soft state of one leader about the key locks.
type lockMonitor struct {
	members []monitoredKey
	// The locks need no scan while memberTable.lockVersion is scannedVersion, until nextScanAt.
	scannedVersion uint64
	nextScanAt     monotonic.Time
}

type monitoredKey struct {
	// reportedAt is when a relay last reported a start that was not waiting for the key, or 0.
	reportedAt monotonic.Time
	// revokedAt is when this leader first found a start waiting, or nil if it has granted the key since.
	revokedAt       *lowerTime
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
	return refusedAt != 0 && now.Sub(refusedAt) < silenceTimeout
}

func (s submission) submitStartReport(report *StartReport) *Error {
	s.proposeCapabilities(s.now, report)
	response := &Response{IncompleteStarts: s.state.listIncompleteStarts(report)}
	// A leader that has just resumed from a pause may yet read old packets, so it states only a time that a quorum has confirmed.
	if confirmedAt := s.group.CurrentAt(); confirmedAt != 0 {
		s.clock.observeDeviceClocks(s.now, report)
		s.observeStarts(s.now, report.Periods)
		s.clock.checkSoleDeviceClock(s.now, report)
		response.Time = s.readTime(confirmedAt)
	}
	s.call.sendResponse(response)
	return nil
}

// observeStarts ignores a refused proposal, since a running start is reported again.
func (r *Replica) observeStarts(now monotonic.Time, periods []SightingPeriod) {
	var changes lockChanges
	for _, period := range periods {
		since := unknownPast
		if period.Since != (Time{}) && period.Since.Timeline == r.state.Timeline {
			since = period.Since.Upper
			r.clock.observeLowerBound(now, since)
		}
		for _, start := range period.Starts {
			heard := sighting{Start: start, HeardAfter: since}
			if r.state.own.index.Live().Contains(start.Member) && r.observeStart(now, heard) && len(changes.Sightings) < maxLockChangeCount {
				changes.Sightings = append(changes.Sightings, heard)
			}
		}
	}
	if len(changes.Sightings) == 0 {
		return
	}
	duplicates := r.Roster().Duplicates
	_ = r.proposeCommand(now, &command{Locks: &changes}, func(monotonic.Time, result) {
		for index := range r.Roster().Duplicates.Difference(duplicates).All() {
			r.config.Logger.Warn("duplicate identity: several machines use one key; switch off the copy and run `kernwick members confirm`",
				"name", r.Roster().Members[index].Name)
		}
	})
}

// observeStart reports whether heard would change the state.
func (r *Replica) observeStart(now monotonic.Time, heard sighting) (isChanging bool) {
	index, incarnation := heard.Start.Member, heard.Start.Incarnation
	enrolled, member, key := &r.Roster().Members[index], &r.state.members.states[index], r.leadership.locks.editKey(index)
	if incarnation == 0 {
		return r.state.needsMarker(index)
	}
	if !enrolled.AcceptsMachine(heard.Start.MachineID) {
		key.machineRefusedAt = now
		return member.isNewRefusedMachine(heard.Start.MachineID)
	}
	if found, isFound := r.state.findStartEvidence(index, incarnation); isFound && incarnation > member.Lock.Latest {
		r.haltOnEvidence(now, found)
		return false
	}
	if member.Lock.State != keylock.Waiting || incarnation != member.Lock.Start {
		key.reportedAt = now
	}
	return member.Lock.Apply(heard.toEvent(), keylock.Time(r.state.Stamp.Upper)) != member.Lock
}

// proposeGrants gives each key whose other starts are silent to the waiting one. It returns the time of the next grant.
func (r *Replica) proposeGrants(now monotonic.Time) monotonic.Time {
	monitor, members := &r.leadership.locks, &r.state.members
	if monitor.scannedVersion == members.lockVersion && now < monitor.nextScanAt {
		return monitor.nextScanAt
	}
	monitor.scannedVersion, monitor.nextScanAt = members.lockVersion, monotonic.Never
	var grants []grant
	for index := range r.state.own.index.Live().All() {
		lock, key := members.states[index].Lock, monitor.editKey(index)
		if lock.State != keylock.Waiting || key.isGrantInFlight {
			continue
		}
		if key.revokedAt == nil {
			key.revokedAt = new(r.clock.getLower(now))
		}
		if grantAt := r.computeGrantTime(now, index); now < grantAt || len(grants) == maxLockChangeCount {
			monitor.nextScanAt = min(monitor.nextScanAt, max(grantAt, now))
		} else {
			grants = append(grants, grant{Member: index, Incarnation: lock.Start, RevokedAt: *key.revokedAt})
		}
	}
	if len(grants) == 0 {
		return monitor.nextScanAt
	}
	finishGrants := func(monotonic.Time, result) {
		for _, granted := range grants {
			key := monitor.editKey(granted.Member)
			key.isGrantInFlight, key.revokedAt = false, nil
		}
		monitor.nextScanAt = 0
	}
	if r.proposeCommand(now, &command{Locks: &lockChanges{Grants: grants}}, finishGrants) != nil {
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
	if !r.state.isRobot(index) {
		return now
	}
	lead := r.leadership
	waitedSince := now.Add(-time.Duration(r.clock.getUpper(now) - upperTime(r.state.members.states[index].Lock.SupersededAt)))
	// This leader has no report from before its election. If the start was waiting then, the silence counts from its registration.
	silentSince := max(min(lead.startedAt, waitedSince), lead.locks.editKey(index).reportedAt)
	return max(silentSince.Add(silenceTimeout), lead.startedAt.Add(firstReportsTimeout))
}
