package fsm

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// enableLapsing precedes a report that states a ttl or a lookahead. Such a feed relies on the lapse of each position that it omits.
// It counts as a change of the settings, so neither undoes the other when it is delayed.
func (s *State) enableLapsing(request *protocol.Request) *protocol.Error {
	settings := *s.GetSettings()
	if !settings.PositionsNeverLapse || request.Ticket.Index < s.Order.SettingsIndex {
		return nil
	}
	settings.PositionsNeverLapse = false
	if err := s.installSettings(settings); err != nil {
		return err
	}
	s.Order.SettingsIndex = s.Tickets.Index
	s.RecordEvent(audit.Event{Kind: audit.KindSettings, Caller: request.Caller, Detail: settings.Describe()})
	return nil
}

func (s *State) setPositions(request *protocol.Request, batch *protocol.SetPositions) *protocol.Error {
	reports, err := s.ListMemberReports(batch)
	if err == nil && batch.RequiresLapsing() {
		err = s.enableLapsing(request)
	}
	if err != nil {
		return err
	}
	for index := range s.AddReports(request, batch, reports).All() {
		s.PublishLeaseTerms(index)
	}
	return nil
}
