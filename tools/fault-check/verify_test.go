package main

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

func toTimestamp(seconds float64) timestamp { return timestamp(seconds * float64(time.Second)) }

func newInterval(startSeconds, endSeconds float64) interval {
	return interval{toTimestamp(startSeconds), toTimestamp(endSeconds)}
}

// testRecord is a correct record. The fields of the types that embed it point into events.
type testRecord struct{ events []event }

func (r *testRecord) addEvents(events ...event) { r.events = append(r.events, events...) }

func (r *testRecord) getEvents() []event { return r.events }

// recordedMessage has the events of a message with one target, which is published from 10 s to 11 s.
type recordedMessage struct {
	publish *publish
	status  *statusCounts
	final   *observation
	handoff *handoff
}

func (r *testRecord) addMessage(sender string, index int, target string, state client.PeerState) recordedMessage {
	p := newPublish(sender, index)
	p.interval, p.Sequence, p.Targets = newInterval(10, 11), uint64(index), []string{target}
	p.ID = fmt.Sprintf("%s~1~%d", strings.ReplaceAll(sender, "/", "~"), index)
	m := recordedMessage{p, &statusCounts{Counts: client.Counts{Total: 1, Pending: 1}, Outcome: client.OutcomePending, ThresholdCount: 1},
		&observation{interval: newInterval(20, 21), ID: p.ID, Peers: map[string]client.PeerState{target: state}, HasAllPeers: true, IsFinal: true},
		&handoff{Time: 12 * time.Second, Device: target, Sender: sender, Epoch: "1", Sequence: p.Sequence, Key: p.Key, Statement: statementHandled}}
	if state.State != client.StateDelivered {
		m.handoff.makeGap(p.Sequence)
	}
	r.addEvents(event{Publish: p}, event{Observation: &observation{interval: p.interval, ID: p.ID, Status: m.status}},
		event{Observation: m.final}, event{Handoff: m.handoff})
	return m
}

func (h *handoff) makeGap(start uint64) { h.GapStart, h.Statement = start, statementGap }

// addPeers adds a list of the peers of m, which has one.
func (r *testRecord) addPeers(m recordedMessage, during interval, state client.PeerState) {
	r.addEvents(event{Observation: &observation{interval: during, ID: m.publish.ID, HasAllPeers: true, Peers: map[string]client.PeerState{m.handoff.Device: state}}})
}

func (r *testRecord) addComparisons(names ...rule) {
	for _, name := range names {
		r.addEvents(event{Comparison: &comparison{Rule: name, Actual: "correct", Expected: []string{"correct", "also correct"}}})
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
	rule          rule
	name          string
	corruptRecord func(R)
}

// checkCorruptions returns the rules that corruptions test.
func checkCorruptions[R interface{ getEvents() []event }](t *testing.T, newRecord func() R, corruptions []corruption[R]) (names []rule) {
	if violations := verifyRecord(newRecord().getEvents(), 0, false).violations; len(violations) > 0 {
		t.Errorf("the correct %T has the violations %v", newRecord(), violations)
	}
	for _, test := range corruptions {
		record := newRecord()
		test.corruptRecord(record)
		if violations := verifyRecord(record.getEvents(), 0, false).violations; len(violations[test.rule]) == 0 {
			t.Errorf("rule %s misses the corruption %q; violations: %v", test.rule, test.name, violations)
		}
		names = append(names, test.rule)
	}
	return names
}

func TestEachRuleFailsOnACorruptedRecord(t *testing.T) {
	testedRules := slices.Concat(checkCorruptions(t, newLoadRecord, slices.Concat(messageCorruptions, zoneCorruptions, messageClearanceCorruptions)),
		checkCorruptions(t, newProbeRecord, probeCorruptions), checkCorruptions(t, newSiteRecord, siteCorruptions))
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
			if actual := verifyRecord(record.events, 0, isBusy).printReport(&report, rulesByProfile[profileLoad]); actual != expected {
				t.Errorf("%s, with a busy machine=%t: the verdict is %t, expected %t\n%s", name, isBusy, actual, expected, &report)
			}
		}
	}
}
