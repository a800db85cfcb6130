package fsm

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// ApplyCheckedCommand is ApplyCommand, and also returns the first invariant that is violated afterwards.
// The checks change nothing and read no page, so the state continues as it would without them.
func (s *State) ApplyCheckedCommand(c *Command) (Result, error) {
	before, version, clearances := s.Scalars, s.GetClearanceVersion(), s.evaluateClosedZones(c.Stamp.Upper)
	outcome := s.ApplyCommand(c)
	if err := s.checkInvariants(&before); err != nil || s.HaveAllClearancesChanged(version) {
		return outcome, err
	}
	isInvalidated := func(clearance *protocol.Clearance) bool { return s.HasClearanceChanged(clearance.Zone, version) }
	after := slices.DeleteFunc(s.evaluateClosedZones(c.Stamp.Upper), isInvalidated)
	clearances = slices.DeleteFunc(clearances, isInvalidated)
	if len(after) != len(clearances) {
		return outcome, fmt.Errorf("%d clearances of closed zones became %d without an invalidation", len(clearances), len(after))
	}
	for i := range after {
		if !after[i].HasSameResult(clearances[i]) {
			return outcome, fmt.Errorf("the clearance %+v became %+v without an invalidation", *clearances[i], *after[i])
		}
	}
	return outcome, nil
}

// checkInvariants checks those that the comments of the parts' packages state.
func (s *State) checkInvariants(before *core.Scalars) error {
	if err := s.CheckCoreInvariants(before); err != nil || s.Own == nil {
		return err
	}
	// The first epoch of a history reconciles the zones with the roster of its charter.
	if err := cmp.Or(s.CheckMemberInvariants(), s.CheckMessageInvariants()); err != nil || !s.HasEpoch() {
		return err
	}
	return cmp.Or(s.CheckZoneInvariants(), s.Artifacts.CheckInvariants())
}

// evaluateClosedZones takes every wait on the replica's clock as ended, so that only a change of the state changes a result.
func (s *State) evaluateClosedZones(upper ledgertime.Upper) (clearances []*protocol.Clearance) {
	isHeard := func(memberset.Index) bool { return true }
	for i := range s.Zones.Zones {
		if z := &s.Zones.Zones[i]; z.IsClosed() {
			for _, level := range []protocol.Level{protocol.LevelDelivered, protocol.LevelApplied} {
				clearance, _ := s.ReadZoneClearance(z.Name, level, monotonic.Never-1, upper, isHeard)
				clearances = append(clearances, clearance)
			}
		}
	}
	return clearances
}
