package record

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

var (
	pending   = client.PeerState{State: client.StatePending, Required: true}
	delivered = client.PeerState{State: client.StateDelivered, Required: true}
	applied   = client.PeerState{State: client.StateDelivered, Required: true, Applied: true}
	expired   = client.PeerState{State: client.StateRefused, Required: true, Reason: "expired"}
)

func toTimestamp(seconds float64) Timestamp { return Timestamp(seconds * float64(time.Second)) }

func newInterval(startSeconds, endSeconds float64) Interval {
	return Interval{toTimestamp(startSeconds), toTimestamp(endSeconds)}
}

// testRecord is a correct record. The fields of the types that embed it point into events.
type testRecord struct{ events []Event }

func (r *testRecord) addEvents(events ...Event) { r.events = append(r.events, events...) }

func (r *testRecord) getEvents() []Event { return r.events }

// recordedMessage has the events of a message with one target, which is published from 10 s to 11 s.
type recordedMessage struct {
	publish *Publish
	status  *StatusCounts
	final   *Observation
	handoff *Handoff
}

func (r *testRecord) addMessage(sender string, index int, target string, state client.PeerState) recordedMessage {
	p := &Publish{Interval: newInterval(10, 11), Sender: sender, Key: fmt.Sprintf("%s.%d", strings.ReplaceAll(sender, "/", "."), index), IssueIndex: index,
		Priority: "normal", Retention: LongRetention, Targets: []string{target}, ThresholdPercent: 100, Sequence: uint64(index)}
	p.ID = fmt.Sprintf("%s~1~%d", strings.ReplaceAll(sender, "/", "~"), index)
	m := recordedMessage{p, &StatusCounts{Counts: client.Counts{Total: 1, Pending: 1}, Outcome: client.OutcomePending, ThresholdCount: 1},
		&Observation{Interval: newInterval(20, 21), ID: p.ID, Peers: map[string]client.PeerState{target: state}, HasAllPeers: true, IsFinal: true},
		&Handoff{Time: 12 * time.Second, Device: target, Sender: sender, Epoch: "1", Sequence: p.Sequence, Key: p.Key, Statement: StatementHandled}}
	if state.State != client.StateDelivered {
		m.handoff.makeGap(p.Sequence)
	}
	r.addEvents(Event{Publish: p}, Event{Observation: &Observation{Interval: p.Interval, ID: p.ID, Status: m.status}},
		Event{Observation: m.final}, Event{Handoff: m.handoff})
	return m
}

func (h *Handoff) makeGap(start uint64) { h.GapStart, h.Statement = start, StatementGap }

// addPeers adds a list of the peers of m, which has one.
func (r *testRecord) addPeers(m recordedMessage, during Interval, state client.PeerState) {
	r.addEvents(Event{Observation: &Observation{Interval: during, ID: m.publish.ID, HasAllPeers: true, Peers: map[string]client.PeerState{m.handoff.Device: state}}})
}

func (r *testRecord) addComparisons(names ...Rule) {
	for _, name := range names {
		r.addEvents(Event{Comparison: &Comparison{Rule: name, Actual: "correct", Expected: []string{"correct", "also correct"}}})
	}
}

func (r *testRecord) falsifyComparisons() {
	for _, e := range r.events {
		if e.Comparison != nil {
			e.Comparison.Actual = "incorrect"
		}
	}
}

// corruption is a change of a correct record that rule must report.
type corruption[R any] struct {
	rule          Rule
	name          string
	corruptRecord func(R)
}

// checkCorruptions returns the rules that corruptions test.
func checkCorruptions[R interface{ getEvents() []Event }](t *testing.T, newRecord func() R, corruptions []corruption[R]) (names []Rule) {
	if violations := VerifyRecord(newRecord().getEvents(), 0, false).violations; len(violations) > 0 {
		t.Errorf("the correct %T has the violations %v", newRecord(), violations)
	}
	for _, test := range corruptions {
		record := newRecord()
		test.corruptRecord(record)
		if violations := VerifyRecord(record.getEvents(), 0, false).violations; len(violations[test.rule]) == 0 {
			t.Errorf("rule %s misses the corruption %q; violations: %v", test.rule, test.name, violations)
		}
		names = append(names, test.rule)
	}
	return names
}

func TestEachRuleFailsOnACorruptedRecord(t *testing.T) {
	testedRules := slices.Concat(checkCorruptions(t, newLoadRecord, slices.Concat(messageCorruptions, zoneCorruptions, messageClearanceCorruptions)),
		checkCorruptions(t, newProbeRecord, probeCorruptions), checkCorruptions(t, newSiteRecord, siteCorruptions),
		checkCorruptions(t, newOperationsRecord, operationsCorruptions))
	for _, name := range listAllRules() {
		if !slices.Contains(testedRules, name) {
			t.Errorf("rule %s has no corrupted record", name)
		}
	}
	for _, name := range slices.Concat(testedRules, timedRules) {
		if !slices.Contains(listAllRules(), name) {
			t.Errorf("rule %s is in no profile, so no report has it", name)
		}
	}
}

func TestVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		corruptRecord            func(*loadRecord)
		isPassed, isPassedIfBusy bool
	}{
		"correct record":    {func(*loadRecord) {}, true, true},
		"empty record":      {func(r *loadRecord) { r.events = nil }, false, false},
		"rule without case": {func(r *loadRecord) { r.closure.StaleReleaseCode = 0 }, false, true},
		"late delivery":     {func(r *loadRecord) { r.nextAlarm.handoff.Time += time.Second }, false, true},
		"changed bytes":     {func(r *loadRecord) { r.alarm.handoff.Checksum++ }, false, false},
	} {
		for isBusy, expected := range map[bool]bool{false: test.isPassed, true: test.isPassedIfBusy} {
			record := newLoadRecord()
			test.corruptRecord(record)
			var report strings.Builder
			if actual := VerifyRecord(record.events, 0, isBusy).PrintReport(&report, RulesByProfile[ProfileLoad]); actual != expected {
				t.Errorf("%s, with a busy machine=%t: the verdict is %t, expected %t\n%s", name, isBusy, actual, expected, &report)
			}
		}
	}
}
