package zones

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// PublishLeaseTerms appends a record to the site's own feed if that differs from the member's state or class.
func (s *ZoneRegistry) PublishLeaseTerms(index memberset.Index) {
	if terms := s.UpdateLeaseTerms(index); terms != s.Own.Feed.Base.Leases.GetTerms(index) {
		s.AppendLeaseChange(feed.LeaseChange{Member: index, Terms: terms})
	}
}

// PublishAllLeaseTerms follows a change of the own roster, which may have changed the robot classes.
func (s *ZoneRegistry) PublishAllLeaseTerms() {
	for index := range s.Own.Index.Live().All() {
		s.PublishLeaseTerms(index)
	}
}

// ComputeFormerMotionEnd returns the time, on this replica's clock, until which a former holder of a robot's key may
// have a lease or still brake.
func (s *ZoneRegistry) ComputeFormerMotionEnd(index memberset.Index) monotonic.Time {
	revokedAt := s.Members.States[index].RevokedAt
	if revokedAt == nil {
		return 0
	}
	robot := s.Zones.GetRobot(index)
	stopTime := max(s.getLongestMaxStaleness(index), robot.EarlierMaxStaleness) + max(s.getLongestBrakingTime(index), robot.EarlierBrakingTime)
	// At appliedAt, at least that much real time had passed since the revocation.
	elapsed := time.Duration(s.Stamp.Lower - *revokedAt)
	return s.AppliedAt.Add(ledgertime.AddClockMargin(stopTime) - elapsed)
}
