package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const orderedRobot = "s00-robot-0"

func newStatement() *protocol.Immobilize {
	return &protocol.Immobilize{Name: orderedRobot, Reason: "battery removed", Duration: time.Hour}
}

func newLabelChange(key, value string) *protocol.SetLabels {
	if value == "" {
		return &protocol.SetLabels{Name: orderedRobot, Delete: []string{key}}
	}
	return &protocol.SetLabels{Name: orderedRobot, Set: map[string]string{key: value}}
}

// submitAfter takes a ticket, applies later in the same instant of every clock, and then submits delayed with that ticket.
func (f *fixture) submitAfter(delayed protocol.Operation, later ...protocol.Operation) *protocol.Error {
	f.t.Helper()
	request := &protocol.Request{Nonce: 1, Ticket: f.takeTicket(), Operation: delayed}
	for _, operation := range later {
		f.mustSubmit(&protocol.Request{Operation: operation})
	}
	f.restoreFromSnapshot()
	return f.submitRequest(request).Err
}

func TestCallFromBeforeALaterChangeIsRefused(t *testing.T) {
	voters := []string{"s00-gateway-0", "s00-gateway-1", "s00-gateway-2"}
	enrollment := &protocol.Enroll{Name: orderedRobot, Class: "robot", PublicKey: identity.PublicKey{1}}
	removal, withdrawal := &protocol.Remove{Name: orderedRobot, IsOffSite: true}, &protocol.Immobilize{Name: orderedRobot}
	spare := &protocol.Enroll{Name: "spare", Class: "robot", PublicKey: identity.PublicKey{2}}
	move := &protocol.SetPositions{Positions: map[string][]string{orderedRobot: {"z1"}}}
	settings := &protocol.SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}}}
	for title, test := range map[string]struct {
		earlier, later []protocol.Operation
		delayed        protocol.Operation
	}{
		"enrollment":                 {delayed: enrollment, later: []protocol.Operation{removal}},
		"batch":                      {delayed: &protocol.EnrollBatch{Members: []protocol.Enroll{*spare, *enrollment}}, later: []protocol.Operation{removal}},
		"withdrawn enrollment":       {delayed: spare, later: []protocol.Operation{spare, &protocol.Remove{Name: "spare", IsWithdrawal: true}}},
		"removal":                    {delayed: &protocol.Remove{Name: orderedRobot}, later: []protocol.Operation{removal, enrollment}},
		"off-site removal":           {delayed: removal, later: []protocol.Operation{removal, enrollment}},
		"return to the site":         {earlier: []protocol.Operation{removal}, delayed: removal, later: []protocol.Operation{move}},
		"set label":                  {delayed: newLabelChange("team", ""), later: []protocol.Operation{newLabelChange("team", "red")}},
		"label deleted to no effect": {delayed: newLabelChange("team", "red"), later: []protocol.Operation{newLabelChange("team", "")}},
		"label in another case":      {earlier: []protocol.Operation{newLabelChange("Team", "blue")}, delayed: newLabelChange("Team", ""), later: []protocol.Operation{newLabelChange("TEAM", "red")}},
		"label of a successor":       {delayed: newLabelChange("team", "red"), later: []protocol.Operation{removal, enrollment}},
		"withdrawn statement":        {delayed: newStatement(), later: []protocol.Operation{newStatement(), withdrawal}},
		"withdrawal to no effect":    {delayed: newStatement(), later: []protocol.Operation{withdrawal}},
		"statement before a start":   {delayed: newStatement(), later: []protocol.Operation{&protocol.Register{Member: ledgertest.Robot0, Nonce: 2, Expected: ledgertest.FirstStart}}},
		"statement before a move":    {delayed: newStatement(), later: []protocol.Operation{move}},
		"voters":                     {delayed: &protocol.SetVoters{Names: voters}, later: []protocol.Operation{&protocol.SetVoters{Names: append(voters[:2:2], "s01-gateway-0")}}},
		"settings":                   {delayed: settings, later: []protocol.Operation{settings}},
		"lapsing":                    {delayed: &protocol.SetSettings{Settings: settings.Settings, PositionsNeverLapse: new(true)}, later: []protocol.Operation{settings}},
	} {
		t.Run(title, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			for _, operation := range test.earlier {
				f.mustSubmit(&protocol.Request{Operation: operation})
			}
			ledgertest.ExpectError(t, f.submitAfter(test.delayed, test.later...), protocol.PreconditionFailed, protocol.TicketParameter)
			f.mustSubmit(&protocol.Request{Nonce: 1, Ticket: f.takeTicket(), Operation: test.delayed})
		})
	}
}

func TestChangesThatCommuteDoNotRefuseEachOther(t *testing.T) {
	battery := newLabelChange("battery", "low")
	for title, test := range map[string]struct{ delayed, later protocol.Operation }{
		"another label":               {newLabelChange("owner", "a"), battery},
		"removal and label":           {&protocol.Remove{Name: orderedRobot}, battery},
		"removal and statement":       {&protocol.Remove{Name: orderedRobot}, newStatement()},
		"off-site removal and label":  {&protocol.Remove{Name: orderedRobot, IsOffSite: true}, battery},
		"statement and label":         {newStatement(), battery},
		"statement and same position": {newStatement(), &protocol.SetPositions{Positions: ledgertest.GetInitialPositions()}},
		"another member":              {newStatement(), &protocol.Remove{Name: "s00-robot-1"}},
		"another new name":            {&protocol.Enroll{Name: "a", Class: "robot"}, &protocol.Enroll{Name: "b", Class: "robot"}},
	} {
		t.Run(title, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			ledgertest.ExpectEqual(t, "error", nil, f.submitAfter(test.delayed, test.later))
		})
	}
}

func TestRemovalOfAnUnknownNameRefusesItsDelayedEnrollment(t *testing.T) {
	f, _ := newLapsingFixture(t)
	delayed := &protocol.Request{Ticket: f.takeTicket(), Operation: &protocol.Enroll{Name: "spare", Class: "robot"}}
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.Remove{Name: "spare"}}).Err, protocol.NotFound, "name")
	ledgertest.ExpectError(t, f.submitRequest(delayed).Err, protocol.PreconditionFailed, protocol.TicketParameter)
}

func TestOnlyACallThatCanClearAZoneOrReviveAKeyRequiresATicket(t *testing.T) {
	for _, test := range []struct {
		operation  protocol.Operation
		isRequired bool
	}{
		{newStatement(), true},
		{&protocol.SetPositions{Positions: ledgertest.GetInitialPositions()}, true},
		{&protocol.Enroll{Name: "spare", Class: "robot"}, true},
		{&protocol.EnrollBatch{Members: []protocol.Enroll{{Name: "spare", Class: "robot"}}}, true},
		{&protocol.Remove{Name: orderedRobot, IsOffSite: true}, true},
		{&protocol.ConfirmOriginal{Name: orderedRobot, Incarnation: 1}, true},
		{&protocol.SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}}}, true},
		{&protocol.Immobilize{Name: orderedRobot}, false},
		{&protocol.Remove{Name: orderedRobot}, false},
		{newLabelChange("team", "red"), false},
		{&protocol.CloseZone{Zone: "z0", Holder: "door"}, false},
		{&protocol.ReleaseZone{Zone: "z0", Holder: "door"}, false},
		{&protocol.RevokeToken{ID: "token"}, false},
		{ledgertest.NewClosure("z0").WithDefaults(), false},
	} {
		f, _ := newLapsingFixture(t)
		err := f.stampAndApply(&Command{Request: &protocol.Request{Nonce: 1, Operation: test.operation}}).Err
		if isRefused := err != nil && err.Code == protocol.TicketRequired; isRefused != test.isRequired {
			t.Errorf("%T %+v without a ticket has the error %v", test.operation, test.operation, err)
		}
		if _, isRecorded := f.Nonces.FindResult(1); isRecorded && test.isRequired {
			t.Errorf("the refusal of %T is the result of its repetition with a ticket too", test.operation)
		}
	}
}

func TestTicketThatTheLogCannotOrderIsRefused(t *testing.T) {
	for title, test := range map[string]struct {
		change       func(*fixture, *ticket.Ticket)
		expectedCode protocol.Code
	}{
		"unknown epoch":    {func(_ *fixture, issued *ticket.Ticket) { issued.Epoch++ }, protocol.Gone},
		"unknown index":    {func(_ *fixture, issued *ticket.Ticket) { issued.Index += 2 }, protocol.Gone},
		"another timeline": {func(_ *fixture, issued *ticket.Ticket) { issued.Timeline++ }, protocol.PreconditionFailed},
		"future time":      {func(_ *fixture, issued *ticket.Ticket) { issued.Time++ }, protocol.PreconditionFailed},
		"earlier history": {func(f *fixture, _ *ticket.Ticket) {
			f.recoverHistory(0)
			f.stampAndApply(&Command{Epoch: f.GetHistory().Number.BaseEpoch() + 1})
		}, protocol.Gone},
	} {
		for _, operation := range []protocol.Operation{newStatement(), &protocol.SetPositions{Positions: ledgertest.GetInitialPositions()}} {
			t.Run(title, func(t *testing.T) {
				f, _ := newLapsingFixture(t)
				request := &protocol.Request{Ticket: f.takeTicket(), Operation: operation}
				test.change(f, &request.Ticket)
				ledgertest.ExpectError(t, f.submitRequest(request).Err, test.expectedCode, protocol.TicketParameter)
			})
		}
	}
}

func TestImmobilizationCountsFromItsTicket(t *testing.T) {
	f, _ := newLapsingFixture(t)
	delayed := &protocol.Request{Ticket: f.takeTicket(), Operation: newStatement()}
	deadline := ledgertime.Upper(f.elapsed + time.Hour)
	f.elapsed += time.Minute
	f.mustSubmit(delayed)
	ledgertest.ExpectEqual(t, "deadline", deadline, f.Members.States[ledgertest.Robot0].Immobilization.Deadline)
}

func TestRemovalOfAnUnknownNameRemovesNoMemberThatIsEnrolledMeanwhile(t *testing.T) {
	f, query := newClearFixture(t)
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0", IsNameUnknown: true}}).Err, protocol.Conflict, "name")
	f.expectClearance(query, "clear")
}

func TestStatementDoesNotOverrideAMoveBeforeItsLateTicket(t *testing.T) {
	for age, isConcurrent := range map[time.Duration]bool{400 * time.Millisecond: false, 1500 * time.Millisecond: true} {
		f, _ := newLapsingFixture(t)
		f.advanceTime(2 * time.Second)
		f.setPosition(orderedRobot, "z1")
		f.advanceTime(500 * time.Millisecond)
		err := f.submitRequest(&protocol.Request{StatementAge: age, Operation: newStatement()}).Err
		ledgertest.ExpectEqual(t, "the immobilization is refused", isConcurrent, err != nil && err.Code == protocol.PreconditionFailed)
		f.mustSubmit(&protocol.Request{StatementAge: age, Operation: &protocol.SetPositions{Positions: map[string][]string{orderedRobot: {"z0"}}}})
		ledgertest.ExpectEqual(t, "the move stands beside the report", isConcurrent, len(f.Members.States[ledgertest.Robot0].Zones) == 2)
	}
}
