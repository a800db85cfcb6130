package main

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

const (
	firstRobot  = "north-r0"
	secondRobot = "north-r1"
)

var (
	delivered = client.PeerState{State: client.StateDelivered}
	expired   = client.PeerState{State: client.StateRefused, Reason: "expired"}
)

func newInterval(startSeconds, endSeconds int) interval {
	return interval{timestamp(startSeconds) * time.Second, timestamp(endSeconds) * time.Second}
}

// recordedMessage has the events of a message with one target.
type recordedMessage struct {
	publish *publish
	status  *statusCounts
	final   *observation
	handoff *handoff
}

// testRecord is a correct record with a case for each rule. Its other fields point into events.
type testRecord struct {
	events                                          []event
	alarm, nextAlarm, zonal, brief, resend, version recordedMessage
	rejected                                        publish
	replay                                          replay
	probe                                           diskProbe
	closure                                         closure
	clearance                                       clearance
	positions                                       positions
	earlierAnswer, laterAnswer, stoppedAnswer       zoneAnswer
	transfer                                        transfer
	fault                                           fault
}

func (r *testRecord) addMessage(stream string, index int, state client.PeerState) recordedMessage {
	p := newPublish("north/"+stream, index)
	p.interval, p.ID, p.Sequence, p.Targets = newInterval(10, 11), p.Key, uint64(index), []string{firstRobot}
	m := recordedMessage{p, &statusCounts{client.Counts{Total: 1, Pending: 1}, client.OutcomePending, 1},
		&observation{interval: newInterval(20, 21), ID: p.ID, Peers: map[string]client.PeerState{firstRobot: state}, HasAllPeers: true, IsFinal: true},
		&handoff{Time: 12 * time.Second, Device: firstRobot, Sender: p.Sender, Sequence: p.Sequence, Key: p.Key}}
	if state != delivered {
		m.handoff.GapStart = p.Sequence
	}
	r.events = append(r.events, event{Publish: p}, event{Observation: &observation{interval: p.interval, ID: p.ID, Status: m.status}},
		event{Observation: m.final}, event{Handoff: m.handoff})
	return m
}

func newTestRecord() *testRecord {
	r := &testRecord{
		rejected:  publish{Sender: "north/flood", Key: "rejected", Targets: []string{firstRobot}, RejectionCode: http.StatusInsufficientStorage},
		probe:     diskProbe{newInterval(30, 31), firstRobot, map[string]uint64{"north/zonal": 1, "north/resend": 1}, map[string][]uint64{"north/alarm": {1, 2}}},
		closure:   closure{"north", "a", newInterval(1, 2), newInterval(30, 31), http.StatusPreconditionFailed},
		positions: positions{newInterval(8, 9), "north", map[string][]string{firstRobot: {"a", "b"}, secondRobot: {"a"}}},
		clearance: clearance{newInterval(10, 10), "north", client.LevelApplied,
			&client.Clearance{Zone: "a", Clear: true, Total: 2, Stopped: []client.Blocker{{Name: secondRobot}}}},
		earlierAnswer: zoneAnswer{interval: newInterval(9, 9), Device: firstRobot, Closed: []string{"a"}, ValidForMillis: 1900},
		laterAnswer:   zoneAnswer{interval: newInterval(11, 11), Device: firstRobot, Closed: []string{"a"}, ValidForMillis: 1900},
		stoppedAnswer: zoneAnswer{interval: newInterval(1, 1), Device: secondRobot, ValidForMillis: 1900},
		transfer:      transfer{"north-x1", "south", []string{"south"}},
		fault:         fault{interval: newInterval(25, 28), Action: actionKill, Node: firstRobot},
	}
	r.alarm, r.nextAlarm = r.addMessage("alarm", 1, delivered), r.addMessage("alarm", 2, delivered)
	r.zonal, r.brief, r.resend = r.addMessage("zonal", 1, delivered), r.addMessage("brief", 1, expired), r.addMessage("resend", 1, delivered)
	r.version = r.addMessage("mixed", 1, client.PeerState{State: client.StateRefused, Reason: "version"})
	r.alarm.publish.Priority, r.alarm.publish.IsFinal = "safety", true
	r.alarm.final.Peers[firstRobot] = client.PeerState{State: client.StateDelivered, Applied: true}
	r.zonal.publish.Targets, r.zonal.publish.Zone = nil, "b"
	r.resend.publish.Targets, r.resend.publish.ResendOf = nil, r.brief.publish.ID
	r.brief.publish.Retention, r.version.publish.MinFormat = time.Second, 2
	r.replay = replay{Key: r.alarm.publish.Key, ID: r.alarm.publish.ID}
	r.events = append(r.events, event{Publish: &r.rejected}, event{Replay: &r.replay}, event{DiskProbe: &r.probe}, event{Closure: &r.closure},
		event{Clearance: &r.clearance}, event{Positions: &r.positions}, event{ZoneAnswer: &r.earlierAnswer}, event{ZoneAnswer: &r.laterAnswer},
		event{ZoneAnswer: &r.stoppedAnswer}, event{Transfer: &r.transfer}, event{Fault: &r.fault})
	return r
}

func TestCorrectRecordPassesAndHasACaseForEachRule(t *testing.T) {
	var report strings.Builder
	if !verifyRecord(newTestRecord().events, 0).printReport(&report) {
		t.Fatal(report.String())
	}
	if verifyRecord(nil, 0).printReport(&report) {
		t.Fatal("an empty record passes")
	}
}

func TestEachRuleFailsOnACorruptedRecord(t *testing.T) {
	testedRules := map[rule]bool{}
	for _, test := range []struct {
		rule          rule
		name          string
		corruptRecord func(*testRecord)
	}{
		{"receipt_on_disk", "lost message", func(r *testRecord) { r.probe.Stored["north/alarm"] = []uint64{1} }},
		{"receipt_readable", "gap for a confirmed message", func(r *testRecord) { r.brief.final.Peers[firstRobot] = delivered }},
		{"payload_intact", "changed bytes", func(r *testRecord) { r.alarm.handoff.Checksum++ }},
		{"applied_stated", "skipped message", func(r *testRecord) { r.alarm.handoff.IsSkipped = true }},
		{"applied_stated", "message in a gap", func(r *testRecord) { r.alarm.handoff.GapStart = 1 }},
		{"applied_stated", "later handoff", func(r *testRecord) { r.alarm.handoff.Time = time.Minute }},
		{"frozen_targets", "dropped target", func(r *testRecord) { clear(r.alarm.final.Peers) }},
		{"zone_targets", "dropped robot", func(r *testRecord) { clear(r.zonal.final.Peers) }},
		{"zone_targets", "robot outside", func(r *testRecord) { r.zonal.final.Peers[secondRobot] = delivered }},
		{"resend_targets", "dropped target", func(r *testRecord) { clear(r.resend.final.Peers) }},
		{"final_states", "delivered then expired", func(r *testRecord) {
			r.events = append(r.events, event{Observation: &observation{ID: r.brief.publish.ID, Peers: r.alarm.final.Peers}})
		}},
		{"final_states", "delivered then pending", func(r *testRecord) { r.alarm.final.interval = newInterval(8, 9) }},
		{"outcome", "complete below the threshold", func(r *testRecord) { r.alarm.status.Outcome = client.OutcomeComplete }},
		{"outcome", "complete with an unverified site", func(r *testRecord) {
			r.zonal.final.UnverifiedSites = []string{"south"}
			r.zonal.final.Status = &statusCounts{client.Counts{Total: 1, Delivered: 1}, client.OutcomeComplete, 1}
		}},
		{"outcome", "complete with an unresolved site", func(r *testRecord) {
			r.zonal.final.UnresolvedSites = []string{"south"}
			r.zonal.final.Status = &statusCounts{client.Counts{Total: 1, Delivered: 1}, client.OutcomeComplete, 1}
		}},
		{"refusal_reason", "usable message", func(r *testRecord) { r.version.publish.MinFormat = 1 }},
		{"no_early_expiry", "retained message", func(r *testRecord) { r.brief.publish.Retention = time.Minute }},
		{"settled", "pending target", func(r *testRecord) { r.alarm.final.Peers[firstRobot] = client.PeerState{State: client.StatePending} }},
		{"transfer", "member in both sites", func(r *testRecord) { r.transfer.ActiveSites = sites }},
		{"once_in_order", "repetition", func(r *testRecord) { r.events = append(r.events, event{Handoff: r.nextAlarm.handoff}) }},
		{"once_in_order", "gap over a handled message", func(r *testRecord) { r.nextAlarm.handoff.GapStart = 1 }},
		{"issued_order", "swap", func(r *testRecord) { r.alarm.publish.IssueIndex = 3 }},
		{"no_omission", "middle message", func(r *testRecord) { r.alarm.handoff.Device = secondRobot }},
		{"no_omission", "last message", func(r *testRecord) { r.nextAlarm.handoff.Device = secondRobot }},
		{"justified_gap", "retained message", func(r *testRecord) { r.alarm.handoff.GapStart = 1 }},
		{"only_targets", "other robot", func(r *testRecord) { r.zonal.handoff.Device = secondRobot }},
		{"isolation", "delay of 3 s", func(r *testRecord) { r.alarm.handoff.Time += time.Second }},
		{"safety_admitted", "rejection", func(r *testRecord) { r.rejected.Priority = "safety" }},
		{"rejected_absent", "delivery", func(r *testRecord) { r.resend.handoff.Key = r.rejected.Key }},
		{"recovery", "rejection", func(r *testRecord) { r.rejected.IsFinal = true }},
		{"no_exit", "exit", func(r *testRecord) { r.fault.Action = actionExit }},
		{"accepted_saved", "unknown ID", func(r *testRecord) { r.alarm.final.ErrorCode = http.StatusNotFound }},
		{"accepted_saved", "early purge", func(r *testRecord) { r.alarm.final.ErrorCode = http.StatusGone }},
		{"accepted_saved", "reused sequence", func(r *testRecord) { r.nextAlarm.publish.Sequence = 1 }},
		{"idempotent_key", "new ID", func(r *testRecord) { r.replay.ID = "other" }},
		{"idempotent_key", "other content", func(r *testRecord) { r.replay.HasOtherContent = true }},
		{"clear_closed", "released zone", func(r *testRecord) { r.closure.Release = newInterval(8, 9) }},
		{"clear_confirmed", "not applied", func(r *testRecord) { r.earlierAnswer.Closed = nil }},
		{"clear_confirmed", "not delivered", func(r *testRecord) { r.laterAnswer.Closed = nil }},
		{"clear_positions", "lapsed report", func(r *testRecord) { r.positions.interval = newInterval(5, 6) }},
		{"clear_positions", "omitted robot", func(r *testRecord) { r.clearance.Answer.Total = 1 }},
		{"stop_guarantee", "recent closure", func(r *testRecord) { r.closure.Close = newInterval(8, 8) }},
		{"stop_guarantee", "braking robot", func(r *testRecord) { r.stoppedAnswer.interval = newInterval(8, 8) }},
		{"zone_state", "stale answer", func(r *testRecord) { r.stoppedAnswer.interval = newInterval(3, 3) }},
		{"stale_release", "success", func(r *testRecord) { r.closure.StaleReleaseCode = http.StatusOK }},
	} {
		testedRules[test.rule] = true
		record := newTestRecord()
		test.corruptRecord(record)
		if violations := verifyRecord(record.events, 0).violations; len(violations[test.rule]) == 0 {
			t.Errorf("rule %s misses the corruption %q; violations: %v", test.rule, test.name, violations)
		}
	}
	for _, name := range rules {
		if !testedRules[name] {
			t.Errorf("rule %s has no corrupted record", name)
		}
	}
}
