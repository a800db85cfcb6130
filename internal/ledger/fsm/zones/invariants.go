package zones

import (
	"cmp"
	"fmt"

	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// CheckZoneInvariants returns the first violation. It requires an epoch.
func (s *ZoneRegistry) CheckZoneInvariants() error {
	if isHeld := s.Own.Feed.Base.Leases.GetSiteBlocks()&feed.Held != 0; isHeld == s.Phase.IsServing() {
		return fmt.Errorf("the phase is %s, and the feed's hold of leases is %t", s.Phase.Current, isHeld)
	}
	var holders memberset.Set
	for index := range s.Own.Index.Live().All() {
		if err := s.checkRobot(index); err != nil {
			return fmt.Errorf("member %d: %w", index, err)
		}
		if s.Members.States[index].Lock.GetHolder() != 0 {
			holders.Add(index)
		}
	}
	for i := range s.Zones.Zones {
		if i > 0 && s.Zones.Zones[i-1].Name >= s.Zones.Zones[i].Name {
			return fmt.Errorf("zone %s is out of order", s.Zones.Zones[i].Name)
		}
		if err := s.checkZone(&s.Zones.Zones[i], holders); err != nil {
			return fmt.Errorf("zone %s: %w", s.Zones.Zones[i].Name, err)
		}
	}
	return cmp.Or(s.checkRetained(&s.Zones.State), s.checkRetained(&s.Zones.Marker))
}

func (s *ZoneRegistry) checkRobot(index memberset.Index) error {
	member := &s.Members.States[index]
	lock, robot := member.Lock, s.Zones.GetRobot(index)
	delivered, applied := robot.Confirmed[protocol.LevelDelivered], robot.Confirmed[protocol.LevelApplied]
	switch terms := s.Own.Feed.Base.Leases.GetTerms(index); {
	case terms.Holder != lock.GetHolder():
		return fmt.Errorf("the feed gives a lease to start %d, and start %d holds the key", terms.Holder, lock.GetHolder())
	case (member.Permit.State == permit.Issued) != (terms.Holder != 0 && terms.Blocks == 0):
		return fmt.Errorf("the permit %+v contradicts the feed's terms %+v", member.Permit, terms)
	case member.IsSuspended && lock.GetHolder() == 0:
		return fmt.Errorf("it is suspended, and its lock %+v has no holder", lock)
	case s.Own.GetRoster().Duplicates.Contains(index) != (lock.State == keylock.Duplicate):
		return fmt.Errorf("the duplicates of the roster contradict the lock %+v", lock)
	case delivered != 0 && (lock.GetHolder() == 0 || delivered < robot.FirstSequence):
		return fmt.Errorf("state %d is confirmed, but the holder is start %d, whose first state is %d", delivered, lock.GetHolder(), robot.FirstSequence)
	case applied > delivered || delivered >= s.GetNextStateSequence():
		return fmt.Errorf("state %d is applied and state %d delivered, and the next one is %d", applied, delivered, s.GetNextStateSequence())
	}
	return nil
}

// checkZone takes the live members whose key has a holder.
func (s *ZoneRegistry) checkZone(z *Zone, holders memberset.Set) error {
	if (z.IsInClearPeriod || z.IsInAppliedPeriod) && (!z.IsClosed() || !s.Phase.IsServing()) {
		return fmt.Errorf("it is in a clear period with %d closures in phase %s", len(z.Closures), s.Phase.Current)
	}
	for payload := range z.allPayloads {
		unheld := payload.Confirmed[protocol.LevelDelivered].Intersection(s.Own.Index.Live()).Difference(holders)
		if z.IsClosed() && !unheld.IsEmpty() {
			return fmt.Errorf("members %v have confirmed a payload, and no start holds their keys", unheld)
		}
		if err := s.checkRetained(&payload.Publication); err != nil {
			return err
		}
	}
	return nil
}

func (s *ZoneRegistry) checkRetained(p *publication) error {
	for _, latest := range p.Messages {
		if e := s.FindNumberedEntry(latest.Number); e == nil || e.Progress.IsExpired() {
			return fmt.Errorf("message %d is the latest of members %v, and is not retained", latest.Number, latest.Members)
		}
	}
	return nil
}
