package fsm

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func (s *State) applyCloseZone(z *protocol.CloseZone, c *Command) Result {
	return Result{Err: s.CloseZone(c.Request, z, c.Capacity)}
}

func (s *State) applyReleaseZone(z *protocol.ReleaseZone, c *Command) Result {
	return Result{Err: s.ReleaseZone(c.Request, z, c.Capacity)}
}

func (s *State) applyDeclareZones(z *protocol.DeclareZones, c *Command) Result {
	return s.recordChange(c, s.declareZones(z.Zones), audit.Event{Kind: audit.KindZones, Zones: z.Zones})
}

func (s *State) applySetPositions(p *protocol.SetPositions, c *Command) Result {
	return Result{Err: s.setPositions(c.Request, p)}
}

func (s *State) applyImmobilize(i *protocol.Immobilize, c *Command) Result {
	index, err := s.ImmobilizeMember(c.Request, i)
	if err == nil {
		s.PublishLeaseTerms(index)
	}
	return s.recordMemberChange(c, err, i.Name, audit.Event{Kind: audit.KindImmobilize, Duration: i.Duration, Detail: i.Reason})
}

func (s *State) applyPark(p *protocol.Park, c *Command) Result {
	index, err := s.ParkRobot(p, c.Request.Caller)
	if err == nil {
		s.PublishLeaseTerms(index)
	}
	return s.recordMemberChange(c, err, p.Name, audit.Event{Kind: audit.KindPark, State: "parked", Detail: p.Reason})
}

func (s *State) applyUnpark(u *protocol.Unpark, c *Command) Result {
	if u.IsApproval {
		return s.applyApproval(u.Name, c)
	}
	index, err := s.UnparkRobot(u.Name)
	if err == nil {
		s.PublishLeaseTerms(index)
	}
	return s.recordMemberChange(c, err, u.Name, audit.Event{Kind: audit.KindPark, State: "unparked"})
}
