package fsm

import "github.com/kernwick/kernwick/internal/ledger/protocol"

func (s *State) applyOwnPositions(batch *protocol.ReportOwnPositions) (outcome Result) {
	if outcome.Err = s.CheckPhase(batch); outcome.Err != nil {
		return outcome
	}
	for i := range batch.Reports {
		if err := s.applyOwnPosition(&batch.Reports[i]); err != nil {
			if outcome.Refusals == nil {
				outcome.Refusals = map[int]string{}
			}
			outcome.Refusals[i] = err.Detail
		}
	}
	return outcome
}

// applyOwnPosition leaves Settings.PositionsNeverLapse as it is, because a device speaks only for itself.
func (s *State) applyOwnPosition(own *protocol.OwnPosition) *protocol.Error {
	request, batch, err := own.BuildRequest()
	if err != nil {
		return err
	}
	index, err := s.FindMember("name", own.Name)
	if err != nil {
		return err
	}
	if class := s.Own.GetRoster().Members[index].Class; !s.MayReportPosition(index) {
		return protocol.Errorf(protocol.Conflict, "class", "class %[1]s may not report its own position; "+
			"`kernwick sites settings %[2]s --class %[1]s --reports-position` allows that", class, s.SiteName)
	}
	// A copy of the key could otherwise report another place while the original still moves.
	holder := s.Members.States[index].Lock.GetHolder()
	if holder == 0 || holder != own.Incarnation || s.Members.States[index].Permit.MayFormerStartMove(&s.Commits) || s.Own.Index.Removed().Contains(index) {
		return protocol.Errorf(protocol.Conflict, "incarnation", "incarnation %d of %s is not the only start that can move: it has just started, or is a duplicate",
			own.Incarnation, own.Name)
	}
	if err := s.CheckTicket(request); err != nil {
		return err
	}
	reports, err := s.ListMemberReports(batch)
	for i := range reports {
		reports[i].IsOwn = true
	}
	if err == nil && !s.AddReports(request, batch, reports).IsEmpty() {
		s.PublishLeaseTerms(index)
	}
	return err
}
