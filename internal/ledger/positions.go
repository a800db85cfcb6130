package ledger

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/identity"
	"github.com/kernwick/kernwick/internal/memberset"
	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/receipt"
)

// memberTable has what changes too often to be in the roster, for the members of the own site.
type memberTable struct {
	// states is as long as the roster's Members.
	states []memberState
	// byZone and positioned index memberState.Zones.
	byZone     map[string]memberset.Set
	positioned memberset.Set
}

// memberState's slices and pointers are replaced, never modified.
type memberState struct {
	Incarnation receipt.Incarnation `cbor:"1,keyasint,omitempty"`
	// Nonce and RegisteredEpoch belong to the last accepted registration.
	Nonce           uint64                 `cbor:"2,keyasint,omitempty"`
	RegisteredEpoch message.Epoch          `cbor:"3,keyasint,omitempty"`
	Capabilities    *identity.Capabilities `cbor:"4,keyasint,omitempty"`
	Zones           []string               `cbor:"5,keyasint,omitempty"`
	Immobilization  *immobilization        `cbor:"6,keyasint,omitempty"`
	// IsPositionInherited means that Zones was set before the last resumption.
	IsPositionInherited bool `cbor:"7,keyasint,omitempty"`
}

// immobilization is the audited statement that a robot cannot move.
type immobilization struct {
	Reason, Caller string
	Deadline       upperTime
	Until          wallTime
}

func (i *immobilization) isActive(now upperTime) bool { return i != nil && now < i.Deadline }

func (i *immobilization) describeOverride(name string) Override {
	return Override{Name: name, Reason: i.Reason, Caller: i.Caller, Until: i.Until.toTime()}
}

// positionFeed is the state of the source of positions.
type positionFeed struct {
	SourceSequence uint64
	// TTL is zero if positions stay valid forever.
	TTL      time.Duration
	Deadline upperTime
}

func (f *positionFeed) getDeadline() upperTime {
	if f.TTL == 0 {
		return math.MaxInt64
	}
	return f.Deadline
}

func (t *memberTable) setZones(index memberset.Index, zones []string) {
	if t.byZone == nil {
		t.byZone = map[string]memberset.Set{}
	}
	for _, zone := range t.states[index].Zones {
		members := t.byZone[zone]
		members.Remove(index)
		t.byZone[zone] = members
	}
	t.positioned.Remove(index)
	t.states[index].IsPositionInherited = false
	t.states[index].Zones = slices.Compact(slices.Sorted(slices.Values(zones)))
	for _, zone := range zones {
		members := t.byZone[zone]
		members.Add(index)
		t.byZone[zone] = members
		t.positioned.Add(index)
	}
}

// findMember returns the last member of the own site that was enrolled as name, even if it is removed.
func (s *state) findMember(parameter, name string) (memberset.Index, *Error) {
	index, found := s.own.index.FindLatest(name)
	if !found {
		return 0, errorf(NotFound, parameter, "site %s has no member %q", s.siteName, name)
	}
	return index, nil
}

// computeDeadline returns the upper time at which duration, counted from the current command, ends.
func (s *state) computeDeadline(duration time.Duration) upperTime {
	return s.Stamp.Upper + upperTime(duration)
}

// lapseDeadlines ends the position TTL and each immobilization, which are statements about real time.
func (s *state) lapseDeadlines() {
	s.PositionFeed.Deadline = math.MinInt64
	for i := range s.members.states {
		s.members.states[i].Immobilization = nil
	}
	s.clearanceVersion++
}

func (s *state) setPositions(request *SetPositions) *Error {
	if err := s.checkPositions(request); err != nil {
		return err
	}
	for name, zones := range request.Positions {
		index, _ := s.own.index.FindLatest(name)
		s.members.setZones(index, zones)
	}
	if request.SourceSequence != nil {
		s.PositionFeed.SourceSequence = *request.SourceSequence
	}
	if request.TTL != nil {
		s.PositionFeed.TTL = *request.TTL
	}
	// An operator who moves one robot says nothing about the positions of the others.
	if request.TTL != nil || request.SourceSequence != nil || len(request.Positions) == 0 {
		s.PositionFeed.Deadline = s.computeDeadline(s.PositionFeed.TTL)
	}
	s.clearanceVersion++
	return nil
}

func (s *state) checkPositions(request *SetPositions) *Error {
	if sequence := request.SourceSequence; sequence != nil && *sequence < s.PositionFeed.SourceSequence {
		return errorf(Conflict, "source_sequence", "source_sequence %d is lower than the last one, %d", *sequence, s.PositionFeed.SourceSequence)
	}
	for _, name := range slices.Sorted(maps.Keys(request.Positions)) {
		if _, err := s.findMember("positions", name); err != nil {
			err.Code = Invalid
			return err
		}
		if err := s.checkZones("positions", name, request.Positions[name]); err != nil {
			return err
		}
	}
	return nil
}

func (s *state) checkZones(parameter, name string, zones []string) *Error {
	if len(zones) > MaxZonesPerMember {
		return errorf(Invalid, parameter, "position of %s has %d zones, more than the limit of %d", name, len(zones), MaxZonesPerMember)
	}
	if err := s.own.getRoster().CheckZonesDeclared(zones); err != nil {
		return errorf(Invalid, parameter, "position of %s: %v", name, err)
	}
	return nil
}

func (s *state) immobilizeMember(request *Immobilize, caller string) *Error {
	index, err := s.findMember("name", request.Name)
	if err != nil {
		return err
	}
	s.members.states[index].Immobilization = nil
	if request.Duration > 0 {
		s.members.states[index].Immobilization = &immobilization{
			Reason:   request.Reason,
			Caller:   caller,
			Deadline: s.computeDeadline(request.Duration),
			Until:    s.Stamp.Wall + wallTime(request.Duration),
		}
	}
	s.clearanceVersion++
	return nil
}
