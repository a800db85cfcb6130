package ledger

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/admission"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func (s submission) submitEnrollBatch(b *protocol.EnrollBatch) *protocol.Error {
	return s.proposeRequest(func(now monotonic.Time, response *protocol.Response) {
		response.Members = &protocol.MemberList{RosterVersion: s.Roster().Version, Members: s.describeEnrolledMembers(now, b.Members)}
	})
}

// describeEnrolledMembers returns the members that successful enrollments have created, without the withdrawn ones.
// By the time of a copy of the call, a member may be removed, and its name may belong to another.
func (s submission) describeEnrolledMembers(now monotonic.Time, enrollments []protocol.Enroll) []protocol.Member {
	remaining, indexes := make(map[string]*protocol.Enroll, len(enrollments)), make(map[string]memberset.Index, len(enrollments))
	for i := range enrollments {
		remaining[enrollments[i].Name] = &enrollments[i]
	}
	stored := s.state.Own.GetRoster().Members
	for index := len(stored) - 1; index >= 0 && len(remaining) > 0; index-- {
		delete(remaining, s.state.Members.States[index].WithdrawnName)
		if request := remaining[stored[index].Name]; request != nil && request.IsRepetitionOf(&stored[index]) {
			indexes[request.Name] = memberset.Index(index)
			delete(remaining, request.Name)
		}
	}
	members := make([]protocol.Member, 0, len(indexes))
	for i := range enrollments {
		if index, found := indexes[enrollments[i].Name]; found {
			members = append(members, s.state.DescribeMember(index, s.clock.GetUpper(now)))
			s.addPresence(now, &members[len(members)-1])
		}
	}
	return members
}

func (s submission) submitReportSiteWitnesses(o *protocol.ReportSiteWitnesses) *protocol.Error {
	added := s.state.SelectNewSiteWitnesses(o.Members)
	if added.IsEmpty() {
		s.call.SendResponse(&protocol.Response{})
		return nil
	}
	for index := range added.All() {
		s.config.Logger.Warn("a device knows a site that this history lacks, so messages that may need it fail; restore the WAN", "name", s.Roster().Members[index].Name)
	}
	return s.proposeRequest(nil)
}

func (s submission) submitReportLostMembers(o *protocol.ReportLostMembers) *protocol.Error {
	if s.state.Phase.Current != protocol.PhaseHeld || slices.Equal(s.state.MergeLostMembers(o.Names), s.state.Phase.Hold.LostMembers) {
		s.call.SendResponse(&protocol.Response{})
		return nil
	}
	return s.proposeRequest(nil)
}

// The operations on members.

func (s submission) submitRegister(r *protocol.Register) *protocol.Error {
	machineID := r.Capabilities.MachineID
	if enrolled := s.Roster().GetMember(r.Member); enrolled != nil && !enrolled.Removed && !enrolled.AcceptsMachine(machineID) {
		s.leadership.locks.editKey(r.Member).machineRefusedAt = s.now
		if !s.state.Members.States[r.Member].IsNewRefusedMachine(machineID) {
			return s.state.NewRefusedMachineError(r.Member, machineID)
		}
		r = &protocol.Register{Member: r.Member, Nonce: r.Nonce, Expected: r.Expected, Capabilities: r.Capabilities} // It is no witness.
	} else {
		s.recordRestart(r)
	}
	registration := *r
	registration.LacksZoneState = !r.HasZoneState(s.config.Site)
	for _, id := range r.Resolved {
		s.checkWitnessedMessage(s.now, id, memberset.Of(r.Member))
	}
	registration.Resolved = nil
	s.request.Operation = &registration
	return s.admitRegistration(r)
}

func (s submission) submitEnroll(e *protocol.Enroll) *protocol.Error {
	return s.enqueueMemberChange(func(now monotonic.Time, response *protocol.Response) {
		if members := s.describeEnrolledMembers(now, []protocol.Enroll{*e}); len(members) > 0 {
			response.Member = &members[0]
		} else {
			response.Err = protocol.Errorf(protocol.Conflict, "name", "name %q was enrolled in another site at the same time", e.Name)
		}
	})
}

func (s submission) proposeRemoval(r *protocol.Remove) *protocol.Error {
	if err := cmp.Or(s.checkWorkingQuorumWithout(s.now, r.Name), s.checkVoterRemoval(s.now, r.Name)); err != nil {
		return err
	}
	lead, respond := s.leadership, s.makeResultHandler(s.makeMemberWriter(r.Name))
	err := s.proposeCommand(s.now, &fsm.Command{Request: s.request}, func(now monotonic.Time, outcome fsm.Result) {
		lead.removalsInFlight = lead.removalsInFlight[1:]
		respond(now, outcome)
	})
	if err == nil {
		lead.removalsInFlight = append(lead.removalsInFlight, r.Name)
	}
	return err
}

// enqueueMemberChange is proposeRequest after the waiting member changes.
func (s submission) enqueueMemberChange(complete responseWriter) *protocol.Error {
	propose := func(now monotonic.Time, finish func()) *protocol.Error {
		// The token may have been revoked during the wait.
		if err := s.state.CheckToken(s.request.TokenID); err != nil {
			return err
		}
		return s.proposeCommand(now, &fsm.Command{Request: s.request}, func(now monotonic.Time, outcome fsm.Result) {
			finish()
			s.makeResultHandler(complete)(now, outcome)
		})
	}
	return s.leadership.memberChanges.Enqueue(s.now, admission.MemberChange{Call: s.call, Propose: propose})
}

// proposeMemberChange answers with the latest member of that name.
func (s submission) proposeMemberChange(name string) *protocol.Error {
	return s.proposeRequest(s.makeMemberWriter(name))
}

func (s submission) makeMemberWriter(name string) responseWriter {
	return func(now monotonic.Time, response *protocol.Response) {
		if index, found := s.state.Own.Index.FindLatest(name); found {
			response.Member = new(s.state.DescribeMember(index, s.clock.GetUpper(now)))
			s.addPresence(now, response.Member)
		}
	}
}

func (s submission) submitMembersQuery(q *protocol.MembersQuery) *protocol.Error {
	list := func(now monotonic.Time, response *protocol.Response) {
		response.Members, response.Err = s.listMembers(now, q)
	}
	if !q.PresenceOnly {
		return s.answerQuery(list)
	}
	s.sendAnswer(s.now, list)
	return nil
}

func (s submission) submitIdentityOperation() *protocol.Error {
	switch operation := s.request.Operation.(type) {
	case *protocol.CertificatesQuery:
		return s.answerQuery(func(_ monotonic.Time, response *protocol.Response) {
			response.Certificates = &protocol.CertificateList{RosterVersion: s.Roster().Version, Uses: s.state.ListCertificateUses(), FirstSite: s.state.Sites[0].Name}
		})
	case *protocol.Join:
		return s.submitEnroll(operation.ToEnroll())
	case *protocol.ReportCertificates:
		if s.state.HasCertificateUses(operation.Uses) {
			s.call.SendResponse(&protocol.Response{})
			return nil
		}
	}
	return s.proposeRequest(nil)
}
