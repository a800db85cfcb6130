package checker

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	second      = time.Second
	millisecond = time.Millisecond
	testSender  = message.Sender("s00/closures-0")
)

// The nodes of site s00, whose indexes are also their members. Zone z00 has robotA and robotC.
const (
	gatewayA = iota
	gatewayB
	gatewayC
	robotA
	robotB
	robotC
	robotD
)

// The fixture's three closures for zone z00 of site s00 are scheduled at 3 s, 4 s and 5 s.
const fixtureText = `duration: 6s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB}
sites:
  - {count: 2, zones: 2, nodes: {gateway: 3, robot: 4}}
traffic:
  - {name: closures, senders: 1, rate: 1, arrival: uniform, start: 3s, size: 100B, priority: safety, scope: zone, classes: [robot], skew: 100, retention: 10s}
`

// fixture is the record of a correct run, which a test alters.
type fixture struct {
	Records
	scenario *scenario.Scenario
	plan     *scenario.Plan
	// logs is by node.
	logs map[int][]Handoff
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	parsed, err := scenario.Parse([]byte(fixtureText))
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{scenario: parsed, plan: parsed.BuildPlan(), logs: map[int][]Handoff{}}
	f.Timeline = Timeline{Voters: [][]int{{0, 1, 2}, {7, 8, 9}}, End: 30 * second}
	for index, publish := range f.plan.Publishes {
		f.Messages = append(f.Messages, &Message{
			Publish: index, SentAt: publish.At, AnsweredAt: publish.At + 5*millisecond, ID: fmt.Sprint("m", index), Sequence: uint64(index + 1),
		})
		f.settleMessage(index, StateDelivered, publish.At+50*millisecond)
		f.logs[robotA], f.logs[robotC] = append(f.logs[robotA], f.newHandoff(index)), append(f.logs[robotC], f.newHandoff(index))
	}
	return f
}

func newGroup(state State, nodes ...memberset.Index) Group {
	return Group{State: state, Members: memberset.Of(nodes...)}
}

// settleMessage replaces the observations of a message: robotA is delivered after 30 ms, and robotC enters state at the given time.
func (f *fixture) settleMessage(index int, state State, at time.Duration) {
	record := f.Messages[index]
	outcome, counts := OutcomeComplete, Counts{Total: 2, Delivered: 2}
	if state != StateDelivered {
		outcome, counts = OutcomeFailed, Counts{Total: 2, Delivered: 1, Refused: 1}
	}
	openedAt := record.AnsweredAt
	record.Observations = []Observation{
		{Interval: Interval{record.SentAt, openedAt}, Request: 1, Outcome: OutcomePending, Status: f.newStatus(index, Counts{Total: 2, Pending: 2})},
		{Interval: Interval{openedAt, openedAt + millisecond}, Request: 2, IsSnapshot: true, Outcome: OutcomePending, Groups: []Group{newGroup(StatePending, robotA, robotC)}},
		{Interval: Interval{openedAt, record.SentAt + 30*millisecond}, Request: 2, Outcome: OutcomePending, Groups: []Group{newGroup(StateDelivered, robotA)}},
		{Interval: Interval{openedAt, at}, Request: 2, Outcome: outcome, Groups: []Group{newGroup(state, robotC)}},
		{Interval: Interval{25 * second, 25*second + millisecond}, Request: 3, Outcome: outcome, Status: f.newStatus(index, counts)},
	}
}

// The positions of the observations that settle creates.
const (
	acceptanceStep = iota
	snapshotStep
	firstReceiptStep
	lastStateStep
	reviewStep
)

func (f *fixture) getDigest(index int) string {
	return message.ComputeDigest(f.scenario.BuildPayload(&f.plan.Publishes[index])).String()
}

func (f *fixture) newStatus(index int, counts Counts) *Status {
	record := f.Messages[index]
	return &Status{ID: record.ID, Sequence: record.Sequence, Size: 100, SHA256: f.getDigest(index), ThresholdCount: 2, Targets: counts, Required: counts}
}

func (f *fixture) newHandoff(index int) Handoff {
	record := f.Messages[index]
	return Handoff{Sender: testSender, FirstSequence: record.Sequence, LastSequence: record.Sequence, ID: record.ID, Size: 100, SHA256: f.getDigest(index)}
}

func newGap(first, last uint64) Handoff {
	return Handoff{Sender: testSender, IsGap: true, FirstSequence: first, LastSequence: last, Reason: "expired"}
}

func (f *fixture) addFault(action scenario.Action, start, end time.Duration, nodes ...int) {
	f.Faults = append(f.Faults, Fault{Interval: Interval{start, end}, Action: action, Nodes: nodes, AppliedAt: start, UndoneAt: end})
}

// addAudit records that the disk of node held the given messages at start.
func (f *fixture) addAudit(node int, start, end time.Duration, indexes ...int) {
	audit := Audit{Node: node, Interval: Interval{start, end}, Readable: map[string]string{}}
	for _, index := range indexes {
		audit.Readable[f.Messages[index].ID] = f.getDigest(index)
	}
	f.Audits = append(f.Audits, audit)
}

func (f *fixture) addClearAnswer(index int, start time.Duration) {
	f.Messages[index].Clearances = append(f.Messages[index].Clearances, Clearance{Interval: Interval{start, start + 2*millisecond}, IsClear: true})
}

// expireLast pauses robotC, so that it misses the last message and gets a gap notice.
func (f *fixture) expireLast() {
	f.addFault(scenario.ActionPause, 4500*millisecond, 20*second, robotC)
	f.settleMessage(2, StateExpired, 15100*millisecond)
	f.logs[robotC][2] = newGap(3, 3)
}

// checkCondensed checks the run as a merge of several machines would.
func (f *fixture) checkCondensed() *Checker {
	for _, fault := range f.Faults {
		planned := scenario.Fault{Action: fault.Action, At: fault.Start}
		if fault.End != Never {
			planned.For = fault.End - fault.Start
		}
		f.plan.Faults = append(f.plan.Faults, scenario.FaultEvent{Fault: planned, Nodes: fault.Nodes, Sites: fault.Sites})
	}
	condenser := NewCondenser(f.scenario, f.plan, f.Voters)
	for index, record := range f.Messages {
		f.Messages[index] = condenser.Condense(record)
	}
	c := f.checkRun()
	c.Violations.AddFindings(condenser.GetViolations().ListFindings())
	return c
}

func (f *fixture) checkRun() *Checker {
	c := CheckRecords(f.scenario, f.plan, &f.Records)
	for node := range f.scenario.Nodes {
		device := c.CheckDevice(node)
		for _, handoff := range f.logs[node] {
			device.CheckHandoff(handoff)
		}
		device.Finish()
	}
	return c
}
