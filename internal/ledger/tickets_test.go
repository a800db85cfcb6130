package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const orderedRobot = "s00-robot-0"

func newStatement() *Immobilize {
	return &Immobilize{Name: orderedRobot, Reason: "battery removed", Duration: time.Hour}
}

func newLabelChange(key, value string) *SetLabels {
	if value == "" {
		return &SetLabels{Name: orderedRobot, Delete: []string{key}}
	}
	return &SetLabels{Name: orderedRobot, Set: map[string]string{key: value}}
}

// submitAfter takes a ticket, applies later in the same instant of every clock, and then submits delayed with that ticket.
func (f *fixture) submitAfter(delayed Operation, later ...Operation) *Error {
	f.t.Helper()
	request := &Request{Nonce: 1, Ticket: f.takeTicket(), Operation: delayed}
	for _, operation := range later {
		f.mustSubmit(&Request{Operation: operation})
	}
	f.restoreFromSnapshot()
	return f.submitRequest(request).err
}

func TestCallFromBeforeALaterChangeIsRefused(t *testing.T) {
	voters := []string{"s00-gateway-0", "s00-gateway-1", "s00-gateway-2"}
	enrollment := &Enroll{Name: orderedRobot, Class: "robot", PublicKey: identity.PublicKey{1}}
	removal, withdrawal := &Remove{Name: orderedRobot, IsOffSite: true}, &Immobilize{Name: orderedRobot}
	spare := &Enroll{Name: "spare", Class: "robot", PublicKey: identity.PublicKey{2}}
	move := &SetPositions{Positions: map[string][]string{orderedRobot: {"z1"}}}
	settings := &SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}}}
	for title, test := range map[string]struct {
		earlier, later []Operation
		delayed        Operation
	}{
		"enrollment":                 {delayed: enrollment, later: []Operation{removal}},
		"batch":                      {delayed: &EnrollBatch{Members: []Enroll{*spare, *enrollment}}, later: []Operation{removal}},
		"withdrawn enrollment":       {delayed: spare, later: []Operation{spare, &Remove{Name: "spare", IsWithdrawal: true}}},
		"removal":                    {delayed: &Remove{Name: orderedRobot}, later: []Operation{removal, enrollment}},
		"off-site removal":           {delayed: removal, later: []Operation{removal, enrollment}},
		"return to the site":         {earlier: []Operation{removal}, delayed: removal, later: []Operation{move}},
		"set label":                  {delayed: newLabelChange("team", ""), later: []Operation{newLabelChange("team", "red")}},
		"label deleted to no effect": {delayed: newLabelChange("team", "red"), later: []Operation{newLabelChange("team", "")}},
		"label of a successor":       {delayed: newLabelChange("team", "red"), later: []Operation{removal, enrollment}},
		"withdrawn statement":        {delayed: newStatement(), later: []Operation{newStatement(), withdrawal}},
		"withdrawal to no effect":    {delayed: newStatement(), later: []Operation{withdrawal}},
		"statement before a start":   {delayed: newStatement(), later: []Operation{&Register{Member: robot0, Nonce: 2, Expected: firstStart}}},
		"statement before a move":    {delayed: newStatement(), later: []Operation{move}},
		"voters":                     {delayed: &SetVoters{Names: voters}, later: []Operation{&SetVoters{Names: append(voters[:2:2], "s01-gateway-0")}}},
		"settings":                   {delayed: settings, later: []Operation{settings}},
		"lapsing":                    {delayed: &SetSettings{Settings: settings.Settings, PositionsNeverLapse: new(true)}, later: []Operation{settings}},
	} {
		t.Run(title, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			for _, operation := range test.earlier {
				f.mustSubmit(&Request{Operation: operation})
			}
			expectError(t, f.submitAfter(test.delayed, test.later...), PreconditionFailed, TicketParameter)
			f.mustSubmit(&Request{Nonce: 1, Ticket: f.takeTicket(), Operation: test.delayed})
		})
	}
}

func TestChangesThatCommuteDoNotRefuseEachOther(t *testing.T) {
	battery := newLabelChange("battery", "low")
	for title, test := range map[string]struct{ delayed, later Operation }{
		"another label":               {newLabelChange("owner", "a"), battery},
		"removal and label":           {&Remove{Name: orderedRobot}, battery},
		"removal and statement":       {&Remove{Name: orderedRobot}, newStatement()},
		"off-site removal and label":  {&Remove{Name: orderedRobot, IsOffSite: true}, battery},
		"statement and label":         {newStatement(), battery},
		"statement and same position": {newStatement(), &SetPositions{Positions: getInitialPositions()}},
		"another member":              {newStatement(), &Remove{Name: "s00-robot-1"}},
		"another new name":            {&Enroll{Name: "a", Class: "robot"}, &Enroll{Name: "b", Class: "robot"}},
	} {
		t.Run(title, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			expectEqual(t, "error", nil, f.submitAfter(test.delayed, test.later))
		})
	}
}

func TestRemovalOfAnUnknownNameRefusesItsDelayedEnrollment(t *testing.T) {
	f, _ := newLapsingFixture(t)
	delayed := &Request{Ticket: f.takeTicket(), Operation: &Enroll{Name: "spare", Class: "robot"}}
	expectError(t, f.submitRequest(&Request{Operation: &Remove{Name: "spare"}}).err, NotFound, "name")
	expectError(t, f.submitRequest(delayed).err, PreconditionFailed, TicketParameter)
}

func TestOnlyACallThatCanClearAZoneOrReviveAKeyRequiresATicket(t *testing.T) {
	for _, test := range []struct {
		operation  Operation
		isRequired bool
	}{
		{newStatement(), true},
		{&SetPositions{Positions: getInitialPositions()}, true},
		{&Enroll{Name: "spare", Class: "robot"}, true},
		{&EnrollBatch{Members: []Enroll{{Name: "spare", Class: "robot"}}}, true},
		{&Remove{Name: orderedRobot, IsOffSite: true}, true},
		{&ConfirmOriginal{Name: orderedRobot, Incarnation: 1}, true},
		{&SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}}}, true},
		{&Immobilize{Name: orderedRobot}, false},
		{&Remove{Name: orderedRobot}, false},
		{newLabelChange("team", "red"), false},
		{&CloseZone{Zone: "z0", Holder: "door"}, false},
		{&ReleaseZone{Zone: "z0", Holder: "door"}, false},
		{&RevokeToken{ID: "token"}, false},
		{newClosure("z0").withDefaults(), false},
	} {
		f, _ := newLapsingFixture(t)
		err := f.stampAndApply(&command{Request: &Request{Nonce: 1, Operation: test.operation}}).err
		if isRefused := err != nil && err.Code == TicketRequired; isRefused != test.isRequired {
			t.Errorf("%T %+v without a ticket has the error %v", test.operation, test.operation, err)
		}
		if _, isRecorded := f.nonces.findResult(1); isRecorded && test.isRequired {
			t.Errorf("the refusal of %T is the result of its repetition with a ticket too", test.operation)
		}
	}
}

func TestTicketThatTheLogCannotOrderIsRefused(t *testing.T) {
	for title, test := range map[string]struct {
		change       func(*fixture, *ticket.Ticket)
		expectedCode Code
	}{
		"unknown epoch":    {func(_ *fixture, issued *ticket.Ticket) { issued.Epoch++ }, Gone},
		"unknown index":    {func(_ *fixture, issued *ticket.Ticket) { issued.Index += 2 }, Gone},
		"another timeline": {func(_ *fixture, issued *ticket.Ticket) { issued.Timeline++ }, PreconditionFailed},
		"future time":      {func(_ *fixture, issued *ticket.Ticket) { issued.Time++ }, PreconditionFailed},
		"earlier history": {func(f *fixture, _ *ticket.Ticket) {
			f.recoverHistory(0)
			f.stampAndApply(&command{Epoch: f.getHistory().Number.BaseEpoch() + 1})
		}, Gone},
	} {
		for _, operation := range []Operation{newStatement(), &SetPositions{Positions: getInitialPositions()}} {
			t.Run(title, func(t *testing.T) {
				f, _ := newLapsingFixture(t)
				request := &Request{Ticket: f.takeTicket(), Operation: operation}
				test.change(f, &request.Ticket)
				expectError(t, f.submitRequest(request).err, test.expectedCode, TicketParameter)
			})
		}
	}
}

func TestTicketOutlivesAColdStartUnlessItsTimeCounts(t *testing.T) {
	c := newTestCluster(t, Limits{})
	earlier := c.mustCall(&Request{Operation: &TicketQuery{}}).Ticket
	c.restartAll(time.Second)
	c.runFor(time.Minute) // Ledger time passes that of the ticket.
	c.mustCall(&Request{Ticket: earlier, Operation: newPublish("class=robot")})
	report := &Request{Ticket: earlier, Operation: &SetPositions{Positions: getInitialPositions()}}
	refusal := c.callLeader(report).getLast()
	expectError(t, refusal.Err, PreconditionFailed, TicketParameter)
	report.Ticket = refusal.Ticket
	c.mustCall(report)
}

func TestImmobilizationCountsFromItsTicket(t *testing.T) {
	f, _ := newLapsingFixture(t)
	delayed := &Request{Ticket: f.takeTicket(), Operation: newStatement()}
	deadline := upperTime(f.elapsed + time.Hour)
	f.elapsed += time.Minute
	f.mustSubmit(delayed)
	expectEqual(t, "deadline", deadline, f.members.states[robot0].Immobilization.Deadline)
}

func TestTicketOutlivesAFailoverButNoRecovery(t *testing.T) {
	c := newTestCluster(t, Limits{})
	earlier := c.mustCall(&Request{Operation: &TicketQuery{}}).Ticket
	c.runFor(time.Second)
	former := c.waitForLeader()
	former.cutPower()
	c.mustCall(&Request{Ticket: earlier, Operation: &SetPositions{Positions: getInitialPositions()}})
	survivor := c.waitForLeader()
	for _, node := range c.nodes {
		if node != survivor && node != former {
			node.cutPower()
		}
	}
	c.runFor(time.Minute)
	c.recoverSite(survivor)
	for _, delayed := range []Operation{
		&SetPositions{Positions: getInitialPositions()}, &SetVoters{Names: []string{survivor.name}}, newPublish("class=robot"),
	} {
		expectError(t, c.callLeader(&Request{Ticket: earlier, Operation: delayed}).getLast().Err, Gone, TicketParameter)
	}
}

func TestRemovalOfAnUnknownNameRemovesNoMemberThatIsEnrolledMeanwhile(t *testing.T) {
	f, query := newClearFixture(t)
	expectError(t, f.submitRequest(&Request{Operation: &Remove{Name: "s00-robot-0", IsNameUnknown: true}}).err, Conflict, "name")
	f.expectClearance(query, "clear")
}
