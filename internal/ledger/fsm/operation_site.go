package fsm

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (s *State) applyRestoreRemovals(o *protocol.RestoreRemovals) Result {
	return Result{Err: s.restoreRemovals(o.Removals)}
}

func (s *State) applySetSettings(o *protocol.SetSettings, c *Command) Result {
	err := s.setSettings(o)
	return s.recordChange(c, err, audit.Event{Kind: audit.KindSettings, Detail: s.GetSettings().Describe()})
}

func (s *State) applySetVoters(v *protocol.SetVoters, c *Command) Result {
	return s.recordChange(c, s.setVoters(v), audit.Event{Kind: audit.KindVoters, Detail: strings.Join(v.Names, " ")})
}

func (s *State) applyAddSite(a *protocol.AddSite, c *Command) Result {
	return s.recordChange(c, s.addSite(a.Roster), audit.Event{Kind: audit.KindAddSite, Detail: a.Roster.Site})
}

func (s *State) applyRevokeToken(t *protocol.RevokeToken, c *Command) Result {
	// A client repeats the call through further gateways while the first waits for a silent site.
	if s.Own.GetRoster().IsTokenRevoked(t.ID) {
		return Result{}
	}
	return s.recordChange(c, s.revokeToken(roster.RevokedToken(*t)), audit.Event{Kind: audit.KindRevokeToken, Detail: t.ID})
}

func (s *State) applyResume(o *protocol.Resume, c *Command) Result {
	if s.Phase.IsServing() {
		return Result{}
	}
	var absent memberset.Set
	for _, name := range o.Absent {
		index, isMember := s.Own.Index.FindLatest(name)
		if isMember && s.SelectRobots().Contains(index) {
			absent.Add(index)
		} else if !slices.Contains(s.Phase.Hold.LostMembers, name) {
			return Result{Err: protocol.Errorf(protocol.Invalid, "absent", "absent %.100q is not a robot of site %s", name, s.SiteName)}
		}
	}
	lost := slices.DeleteFunc(s.ListLostMembers(), func(name string) bool { return slices.Contains(o.Absent, name) })
	if err := s.CheckResume(absent, lost); err != nil {
		return Result{Err: err}
	}
	if c.Request.Ticket.Index < s.Phase.Hold.ReadyIndex {
		return Result{Err: protocol.Errorf(protocol.PreconditionFailed, protocol.TicketParameter, "the ticket precedes the hold of site %s or the end "+
			"of its wait; take a new ticket, check that every occupied zone is closed, and repeat the call", s.SiteName)}
	}
	event := audit.Event{Kind: audit.KindPhase, Caller: c.Request.Caller, Members: absent}
	s.EnterPhase(core.PhaseState{Current: protocol.PhaseServing}, event)
	return Result{Event: &event}
}

func (s *State) setSettings(request *protocol.SetSettings) *protocol.Error {
	if version := s.Own.GetRoster().Version; request.IfRosterVersion != 0 && request.IfRosterVersion != version {
		return protocol.Errorf(protocol.Conflict, "roster_version", "roster_version %d is not the current one, %d", request.IfRosterVersion, version)
	}
	settings := request.Settings
	if err := s.CheckDeclaredClasses(&settings); err != nil {
		return err
	}
	settings.TimeZone = cmp.Or(settings.TimeZone, s.GetSettings().TimeZone)
	settings.PositionsNeverLapse = *cmp.Or(request.PositionsNeverLapse, &s.GetSettings().PositionsNeverLapse)
	return s.installSettings(settings)
}

func (s *State) installSettings(settings roster.Settings) *protocol.Error {
	next := s.Own.GetRoster().CloneNextVersion()
	next.FormerStopTime = max(next.FormerStopTime, next.Settings.FindShortenedStopTime(&settings))
	switchesLapsing := next.Settings.PositionsNeverLapse != settings.PositionsNeverLapse
	next.Settings = settings
	if err := s.growRoster(next); err != nil {
		return err
	}
	s.WeakenGuarantees()
	if switchesLapsing {
		s.SwitchLapsing()
	}
	return nil
}
