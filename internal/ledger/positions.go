package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// The positions of the own site's members. Package position has the rules for one of them.

// setPosition replaces the position of a member, and reports whether its zones have changed.
func (t *memberTable) setPosition(index memberset.Index, register position.Register) (hasChanged bool) {
	member := &t.states[index]
	var zones []string
	if register.IsKnown() {
		zones = register.ListZones()
	}
	if len(zones) > 0 && register.GetDeadline() != position.Never {
		t.expiring.Add(index)
	} else {
		t.expiring.Remove(index)
	}
	if len(register.ListDisputedZones()) > 0 {
		t.disputed.Add(index)
	} else {
		t.disputed.Remove(index)
	}
	member.Position = register
	if slices.Equal(zones, member.Zones) {
		return false
	}
	if t.byZone == nil {
		t.byZone = map[string]memberset.Set{}
	}
	for _, zone := range member.Zones {
		members := t.byZone[zone]
		members.Remove(index)
		t.byZone[zone] = members
	}
	t.positioned.Remove(index)
	member.Zones = zones
	for _, zone := range zones {
		members := t.byZone[zone]
		members.Add(index)
		t.byZone[zone] = members
		t.positioned.Add(index)
	}
	return true
}

// computeZoneBounds returns, for each zone, the members that any of their concurrent reports has in it, and those that
// all have in it.
func (t *memberTable) computeZoneBounds() (possible, certain map[string]memberset.Set) {
	if t.disputed.IsEmpty() {
		return t.byZone, t.byZone
	}
	disputedByZone := map[string]memberset.Set{}
	for index := range t.disputed.All() {
		for _, zone := range t.states[index].Position.ListDisputedZones() {
			members := disputedByZone[zone]
			members.Add(index)
			disputedByZone[zone] = members
		}
	}
	possible, certain = map[string]memberset.Set{}, map[string]memberset.Set{}
	maps.Copy(possible, t.byZone)
	maps.Copy(certain, t.byZone)
	for zone, members := range disputedByZone {
		certain[zone] = t.byZone[zone].Difference(members)
		members.AddAll(t.byZone[zone])
		possible[zone] = members
	}
	return possible, certain
}

// changePositions applies change, which must keep the zones, to every position.
func (s *memberRegistry) changePositions(change func(position.Register) position.Register) {
	for i := range s.members.states {
		s.members.setPosition(memberset.Index(i), change(s.members.states[i].Position))
	}
	s.invalidateClearances()
}

// getPositionDeadline returns when the position of a member lapses.
func (s *memberRegistry) getPositionDeadline(index memberset.Index) upperTime {
	return upperTime(s.members.states[index].Position.GetDeadline())
}

// listLapsedRobots returns the robots that a feed must report again: their position has lapsed or is unknown.
func (s *memberRegistry) listLapsedRobots(now upperTime) (names []string) {
	for index := range s.selectRobots().All() {
		if s.findPositionCause(index, now) != "" {
			names = append(names, s.own.getRoster().Members[index].Name)
		}
	}
	return names
}

// declarePosition gives a new member the zones of the fleet file or of its enrollment.
func (s *memberRegistry) declarePosition(index memberset.Index, zones []string, deadline position.Time) {
	if s.getSettings().PositionsNeverLapse {
		deadline = position.Never
	}
	declared := position.Entry{Zones: position.NormalizeZones(zones), Deadline: deadline, Index: s.Tickets.Index, IsDeclared: true}
	s.members.setPosition(index, position.Register{Latest: declared})
}

// forgetPosition makes a position unknown until a report whose ticket follows the current command.
func (s *memberRegistry) forgetPosition(index memberset.Index) {
	s.members.setPosition(index, position.Register{Latest: position.Entry{Index: s.Tickets.Index}})
}

// invalidatePositions lapses every position until it is reported again, whatever the settings say. Selectors keep
// using its zones, so that a message to a zone still has targets.
func (s *memberRegistry) invalidatePositions() {
	s.changePositions(func(register position.Register) position.Register {
		lapsed := position.Entry{Deadline: position.Lapsed, Index: s.Tickets.Index, DisputedZones: register.ListDisputedZones()}
		if register.IsKnown() {
			lapsed.Zones = register.ListZones()
		}
		return position.Register{Latest: lapsed}
	})
}

// switchLapsing follows a change of Settings.PositionsNeverLapse.
func (s *memberRegistry) switchLapsing() {
	s.changePositions(func(register position.Register) position.Register {
		if s.getSettings().PositionsNeverLapse {
			return register.DisableExpiry(position.Time(s.Stamp.Upper))
		}
		return register.EnableExpiry(position.Time(s.computeDeadline(DefaultPositionTTL)))
	})
}

// enableLapsing precedes a report that states a ttl. Such a feed relies on the lapse of each position that it omits.
// It counts as a change of the settings, so neither undoes the other when it is delayed.
func (s *state) enableLapsing(request *Request) *Error {
	settings := *s.getSettings()
	if !settings.PositionsNeverLapse || request.Ticket.Index < s.Order.SettingsIndex {
		return nil
	}
	settings.PositionsNeverLapse = false
	if err := s.installSettings(settings); err != nil {
		return err
	}
	s.Order.SettingsIndex = s.Tickets.Index
	s.recordEvent(audit.Event{Kind: audit.KindSettings, Caller: request.Caller, Detail: settings.String()})
	return nil
}

// memberReport is the part of a SetPositions for one member.
type memberReport struct {
	index memberset.Index
	zones []string
}

func (s *state) setPositions(request *Request, batch *SetPositions) *Error {
	reports, err := s.listMemberReports(batch)
	if err == nil && batch.TTL != 0 {
		err = s.enableLapsing(request)
	}
	if err != nil {
		return err
	}
	s.addReports(request, batch, reports)
	return nil
}

// listMemberReports returns the reports by ascending index, or the error of the first invalid name in sorted order.
func (s *memberRegistry) listMemberReports(batch *SetPositions) (reports []memberReport, firstErr *Error) {
	reports = make([]memberReport, 0, len(batch.Positions))
	var firstInvalidName string
	for name, zones := range batch.Positions {
		index, err := s.findMember("positions", name)
		if err = cmp.Or(err, s.checkZones("positions", name, zones)); err != nil && (firstErr == nil || name < firstInvalidName) {
			err.Code = Invalid
			firstErr, firstInvalidName = err, name
		}
		reports = append(reports, memberReport{index: index, zones: position.NormalizeZones(zones)})
	}
	slices.SortFunc(reports, func(a, b memberReport) int { return cmp.Compare(a.index, b.index) })
	return reports, firstErr
}

func (s *memberRegistry) checkZones(parameter, name string, zones []string) *Error {
	if len(zones) > MaxZonesPerMember {
		return errorf(Invalid, parameter, "position of %s has %d zones, more than the limit of %d", name, len(zones), MaxZonesPerMember)
	}
	if err := s.own.getRoster().CheckZonesDeclared(zones); err != nil {
		return errorf(Invalid, parameter, "position of %s: %v", name, err)
	}
	return nil
}

// addReports applies reports, the result of listMemberReports for batch, which is the operation of request.
func (s *memberRegistry) addReports(request *Request, batch *SetPositions, reports []memberReport) {
	// A stated ttl holds even if a later setting has switched lapsing off.
	entry := position.Entry{Deadline: position.Never, Index: s.Tickets.Index}
	if batch.TTL != 0 || !s.getSettings().PositionsNeverLapse {
		entry.Deadline = position.Time(computeTicketDeadline(request, cmp.Or(batch.TTL, DefaultPositionTTL)))
	}
	for _, report := range reports {
		member := &s.members.states[report.index]
		entry.Zones = report.zones
		// A move within the union of concurrent reports changes no zone of the position.
		differsFromLatest := !slices.Equal(entry.Zones, member.Position.Latest.Zones)
		hasChanged := s.members.setPosition(report.index, member.Position.AddReport(entry, request.Ticket.Index))
		if hasChanged {
			s.recordEvent(audit.Event{
				Kind: audit.KindPosition, Caller: request.Caller, Members: memberset.Of(report.index), Zones: member.Zones,
				Detail: batch.Source,
			})
		}
		if hasChanged || differsFromLatest {
			s.endImmobilization(report.index, "the robot changed zone")
		}
		if member.IsOffSite && len(entry.Zones) > 0 {
			member.IsOffSite, member.Order.ChangedIndex = false, s.Tickets.Index
		}
	}
	s.invalidateClearances()
}
