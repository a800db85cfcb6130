package members

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// DeclareInitialPositions gives the members of a new site the zones of the fleet file.
func (s *MemberRegistry) DeclareInitialPositions() {
	for i, member := range s.Own.GetRoster().Members {
		s.DeclarePosition(memberset.Index(i), member.InitialZones, position.Lapsed)
	}
}

// LapseDeadlines ends every statement about real time, because an unknown time has passed before the current command.
func (s *MemberRegistry) LapseDeadlines() {
	s.Timeline = s.Stamp.ClockID
	for i := range s.Members.States {
		s.Members.States[i].Immobilization = nil
	}
	s.changePositions(position.Register.LapseDeadlines)
}

// The positions of the own site's members. Package position has the rules for one of them.

// setPosition replaces the position of a member, and reports whether its zones have changed.
func (t *memberTable) setPosition(index memberset.Index, register position.Register) (hasChanged bool) {
	member := &t.States[index]
	var zones []string
	if register.IsKnown() {
		zones = register.ListZones()
	}
	if len(zones) > 0 && register.GetDeadline() != position.Never {
		t.Expiring.Add(index)
	} else {
		t.Expiring.Remove(index)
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
	if t.ByZone == nil {
		t.ByZone = map[string]memberset.Set{}
	}
	for _, zone := range member.Zones {
		members := t.ByZone[zone]
		members.Remove(index)
		t.ByZone[zone] = members
	}
	t.Positioned.Remove(index)
	member.Zones = zones
	for _, zone := range zones {
		members := t.ByZone[zone]
		members.Add(index)
		t.ByZone[zone] = members
		t.Positioned.Add(index)
	}
	return true
}

// computeZoneBounds returns, for each zone, the members that any of their concurrent reports has in it, and those that
// all have in it.
func (t *memberTable) computeZoneBounds() (possible, certain map[string]memberset.Set) {
	if t.disputed.IsEmpty() {
		return t.ByZone, t.ByZone
	}
	disputedByZone := map[string]memberset.Set{}
	for index := range t.disputed.All() {
		for _, zone := range t.States[index].Position.ListDisputedZones() {
			members := disputedByZone[zone]
			members.Add(index)
			disputedByZone[zone] = members
		}
	}
	possible, certain = map[string]memberset.Set{}, map[string]memberset.Set{}
	maps.Copy(possible, t.ByZone)
	maps.Copy(certain, t.ByZone)
	for zone, members := range disputedByZone {
		certain[zone] = t.ByZone[zone].Difference(members)
		members.AddAll(t.ByZone[zone])
		possible[zone] = members
	}
	return possible, certain
}

// changePositions applies change, which must keep the zones, to every position.
func (s *MemberRegistry) changePositions(change func(position.Register) position.Register) {
	for i := range s.Members.States {
		s.Members.setPosition(memberset.Index(i), change(s.Members.States[i].Position))
	}
	s.InvalidateClearances()
}

// GetPositionDeadline returns when the position of a member lapses.
func (s *MemberRegistry) GetPositionDeadline(index memberset.Index) ledgertime.Upper {
	return ledgertime.Upper(s.Members.States[index].Position.GetDeadline())
}

// validPositions says that no robot's position lapses before until, unless every clearance is invalidated after version:
// each other change of a position only extends it.
type validPositions struct {
	until   ledgertime.Upper
	version uint64
}

// ListLapsedRobots returns the robots that a feed must report again: their position has lapsed or is unknown.
func (s *MemberRegistry) ListLapsedRobots(now ledgertime.Upper) (names []string) {
	if s.valid != nil && now < s.valid.until && !s.HaveAllClearancesChanged(s.valid.version) {
		return nil
	}
	valid := validPositions{until: ledgertime.Upper(position.Never), version: s.GetClearanceVersion()}
	for index := range s.SelectRobots().All() {
		if valid.until = min(valid.until, s.GetPositionDeadline(index)); s.FindPositionCause(index, now) != "" {
			names = append(names, s.Own.GetRoster().Members[index].Name)
		}
	}
	if s.valid = nil; len(names) == 0 {
		s.valid = new(valid)
	}
	return names
}

// DeclarePosition gives a new member the zones of the fleet file or of its enrollment.
func (s *MemberRegistry) DeclarePosition(index memberset.Index, zones []string, deadline position.Time) {
	if s.GetSettings().PositionsNeverLapse {
		deadline = position.Never
	}
	declared := position.Entry{Zones: position.NormalizeZones(zones), Deadline: deadline, Index: s.Tickets.Index, TicketIndex: s.Tickets.Index, IsDeclared: true}
	s.Members.setPosition(index, position.Register{Latest: declared})
}

// ForgetPosition makes a position unknown until a report whose ticket follows the current command.
func (s *MemberRegistry) ForgetPosition(index memberset.Index) {
	s.Members.setPosition(index, position.Register{Latest: position.Entry{Index: s.Tickets.Index}})
}

// InvalidatePositions lapses every position until it is reported again, whatever the settings say. Selectors keep
// using its zones, so that a message to a zone still has targets.
func (s *MemberRegistry) InvalidatePositions() {
	s.changePositions(func(register position.Register) position.Register {
		lapsed := position.Entry{Deadline: position.Lapsed, Index: s.Tickets.Index, DisputedZones: register.ListDisputedZones()}
		if register.IsKnown() {
			lapsed.Zones = register.ListZones()
		}
		return position.Register{Latest: lapsed}
	})
}

// MayReportPosition reports whether an operator has allowed the class of a member to report its own position.
func (s *MemberRegistry) MayReportPosition(index memberset.Index) bool {
	return s.GetSettings().Classes[s.Own.GetRoster().Members[index].Class].ReportsPosition
}

// LapseOwnPosition follows the grant of a member's key. The new holder may be another machine than the one that has
// reported, and is not bound by its zones or its lookahead.
func (s *MemberRegistry) LapseOwnPosition(index memberset.Index) {
	register := s.Members.States[index].Position.LapseOwnReports()
	if s.MayReportPosition(index) {
		register = register.LapseDeadlines()
	}
	s.Members.setPosition(index, register)
	s.InvalidateClearances()
}

// RecordZoneDeclarations follows the declaration of new zones, which no earlier measurement can list.
func (s *MemberRegistry) RecordZoneDeclarations(added []string) {
	if len(added) == 0 {
		return
	}
	indexes := make(map[string]uint64, len(s.Order.ZoneIndexes)+len(added))
	maps.Copy(indexes, s.Order.ZoneIndexes)
	for _, zone := range added {
		indexes[zone] = s.Tickets.Index
	}
	s.Order.ZoneIndexes, s.Order.LastZoneIndex = indexes, s.Tickets.Index
}

// SwitchLapsing follows a change of Settings.PositionsNeverLapse.
func (s *MemberRegistry) SwitchLapsing() {
	s.changePositions(func(register position.Register) position.Register {
		if s.GetSettings().PositionsNeverLapse {
			return register.DisableExpiry(position.Time(s.Stamp.Upper))
		}
		return register.EnableExpiry(position.Time(s.ComputeDeadline(protocol.DefaultPositionTTL)))
	})
}

// memberReport is the part of a SetPositions for one member.
type memberReport struct {
	index memberset.Index
	zones []string
	// IsOwn is that of position.Entry.
	IsOwn bool
}

// ListMemberReports returns the reports by ascending index, or the error of the first invalid name in sorted order.
func (s *MemberRegistry) ListMemberReports(batch *protocol.SetPositions) (reports []memberReport, firstErr *protocol.Error) {
	reports = make([]memberReport, 0, len(batch.Positions))
	var firstInvalidName string
	for name, zones := range batch.Positions {
		index, err := s.FindMember("positions", name)
		if err = cmp.Or(err, s.checkZones("positions", name, zones)); err != nil && (firstErr == nil || name < firstInvalidName) {
			err.Code = protocol.Invalid
			firstErr, firstInvalidName = err, name
		}
		reports = append(reports, memberReport{index: index, zones: position.NormalizeZones(zones)})
	}
	slices.SortFunc(reports, func(a, b memberReport) int { return cmp.Compare(a.index, b.index) })
	return reports, firstErr
}

func (s *MemberRegistry) checkZones(parameter, name string, zones []string) *protocol.Error {
	if len(zones) > protocol.MaxZonesPerMember {
		return protocol.Errorf(protocol.Invalid, parameter, "position of %s has %d zones, more than the limit of %d", name, len(zones), protocol.MaxZonesPerMember)
	}
	if err := s.Own.GetRoster().CheckZonesDeclared(zones); err != nil {
		return protocol.Errorf(protocol.Invalid, parameter, "position of %s: %v", name, err)
	}
	return nil
}

// AddReports applies reports, the result of ListMemberReports for batch, which is the operation of request.
// It returns the members that have their first reported position, which may end their parking.
func (s *MemberRegistry) AddReports(request *protocol.Request, batch *protocol.SetPositions, reports []memberReport) (located memberset.Set) {
	// A stated ttl holds even if a later setting has switched lapsing off.
	entry := position.Entry{Deadline: position.Never, Index: s.Tickets.Index, TicketIndex: request.Ticket.Index, Lookahead: batch.Lookahead}
	if batch.RequiresLapsing() || !s.GetSettings().PositionsNeverLapse {
		entry.Deadline = position.Time(ComputeTicketDeadline(request, cmp.Or(batch.TTL, protocol.DefaultPositionTTL)))
	}
	for _, report := range reports {
		member := &s.Members.States[report.index]
		entry.Zones, entry.IsOwn = report.zones, report.IsOwn
		// A move within the union of concurrent reports changes no zone of the position.
		differsFromLatest := !slices.Equal(entry.Zones, member.Position.Latest.Zones)
		previous, previousZones := member.Position, member.Zones
		hasChanged := s.Members.setPosition(report.index, previous.AddReport(entry, member.Order.findStatementIndex(request)))
		s.invalidateForReport(member, previous, previousZones)
		if hasChanged {
			s.RecordEvent(audit.Event{
				Kind: audit.KindPosition, Caller: request.Caller, Members: memberset.Of(report.index), Zones: member.Zones,
				Detail: batch.Source,
			})
		}
		if hasChanged || differsFromLatest {
			s.endImmobilization(report.index, "the robot changed zone")
		}
		if member.IsOffSite && hasChanged && len(member.Zones) > 0 {
			member.Order.ChangedIndex = s.Tickets.Index // A delayed copy of the removal must not erase this position.
		}
		// A report whose ticket precedes the enrollment may concern a removed robot with that name.
		if !member.WasLocated && len(entry.Zones) > 0 && request.Ticket.Index >= member.Order.EnrolledIndex {
			member.WasLocated = true
			located.Add(report.index)
		}
	}
	return located
}

// invalidateForReport follows the change of a member's position from previous, and precedes the report's other effects.
// Robots that report by themselves send thousands of renewals a second, which change no clearance.
func (s *MemberRegistry) invalidateForReport(member *MemberState, previous position.Register, previousZones []string) {
	// A deadline within the horizon may have limited the validity of a clear answer, which the watch must then extend.
	const horizon = protocol.MaxClearanceValidity + protocol.ClearanceHeartbeatInterval
	deadline := previous.GetDeadline()
	isRenewal := len(previousZones) > 0 && len(member.Zones) > 0 && member.Position.GetLookahead() == previous.GetLookahead() &&
		ledgertime.Upper(deadline) > s.Stamp.Upper+ledgertime.Upper(horizon) && member.Position.GetDeadline() >= deadline
	precedesZone := min(previous.GetTicketIndex(), member.Position.GetTicketIndex()) < s.Order.LastZoneIndex
	if !isRenewal || precedesZone || member.Immobilization != nil || member.IsOffSite || !member.WasLocated {
		s.InvalidateClearances()
		return
	}
	for _, zones := range [...][2][]string{{previousZones, member.Zones}, {member.Zones, previousZones}} {
		for _, zone := range zones[0] {
			if !slices.Contains(zones[1], zone) {
				s.InvalidateZone(zone)
			}
		}
	}
}
