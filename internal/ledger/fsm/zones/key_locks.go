package zones

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/members"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// PublishLeaseTerms follows each change of what decides a member's leases or their limits. It updates the permit, and
// appends a record to the site's own feed if that has other terms.
func (s *ZoneRegistry) PublishLeaseTerms(index memberset.Index) {
	conditions := members.LeaseConditions{Limits: s.computeLimits(index), LacksClosure: s.Zones.Lacking.Contains(index)}
	if terms := s.UpdateLeaseTerms(index, conditions); terms != s.Own.Feed.Base.Leases.GetTerms(index) {
		s.AppendLeaseChange(feed.LeaseChange{Member: index, Terms: terms})
	}
	s.admitLongerLimit(index)
}

// PublishAllLeaseTerms follows a change of the own roster, which may have changed the classes or removed a member.
func (s *ZoneRegistry) PublishAllLeaseTerms() {
	for i := range s.Members.States {
		s.PublishLeaseTerms(memberset.Index(i))
	}
}

// advanceLeaseTerms ends each command. It publishes the changes that time, a receipt or the end of an immobilization has caused.
func (s *ZoneRegistry) advanceLeaseTerms() {
	for index := range s.TakeEndedImmobilizations().Union(s.updateLackingRobots()).All() {
		s.PublishLeaseTerms(index)
	}
	if dueAt := s.Zones.LongerLimitAt; dueAt != 0 && s.Stamp.Lower >= dueAt {
		s.Zones.LongerLimitAt = 0
		s.PublishAllLeaseTerms()
	}
}

// GetNextTermsTime returns when advanceLeaseTerms needs a command for other than an immobilization, or NeverDue.
func (t *ZoneTable) GetNextTermsTime() ledgertime.Lower {
	dueAt := ledgertime.NeverDue
	for _, at := range [...]ledgertime.Lower{t.LongerLimitAt, t.OverdueAt} {
		if at != 0 {
			dueAt = min(dueAt, at)
		}
	}
	return dueAt
}

// ApplyCapabilities completes registrations. The capabilities of a start decide its limits.
func (s *ZoneRegistry) ApplyCapabilities(starts []protocol.StartCapabilities) {
	for i := range starts {
		if start := &starts[i]; s.IsStartIncomplete(start.Member, start.Incarnation) {
			s.CompleteStart(start)
			s.PublishLeaseTerms(start.Member)
		}
	}
}

// RestartWaits follows an outage or a loss of history, in which each member that mayHaveLease selects may have had one.
func (s *ZoneRegistry) RestartWaits(mayHaveLease func(memberset.Index) bool) {
	for i := range s.Members.States {
		member := &s.Members.States[i]
		member.Permit = member.Permit.DeleteStoppedPeriods(&s.Commits)
	}
	lostAt := s.Commits.RestartWaits()
	s.Zones.OutageMark = lostAt
	for i := range s.Members.States {
		if index := memberset.Index(i); mayHaveLease(index) {
			s.AssumeLostLeases(index, lostAt)
		}
	}
}

// HasHadLease reports whether the log shows that a live member has been allowed a lease.
func (s *ZoneRegistry) HasHadLease(index memberset.Index) bool {
	return s.Members.States[index].Permit.State != permit.NeverIssued && s.Own.Index.Live().Contains(index)
}
