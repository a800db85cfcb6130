package record

import (
	"net/http"
	"time"

	"github.com/kernwick/kernwick/client"
)

const monitor = "north-m0"

type probeRecord struct {
	testRecord
	local, remote           recordedMessage
	starting, ready, paused Health
	laterIncarnation        Incarnation
	gated                   GatedRead
	lastNormal, lastSafety  *NewSender
}

// newProbeRecord has a monitor that loses its disk and its cursor at 30 s, and gets both messages again at 33 s.
func newProbeRecord() *probeRecord {
	newHealth := func(seconds float64, isReady bool, stalenessMillis int64) Health {
		return Health{Interval: newInterval(seconds, seconds), Device: monitor, Generation: 1, StartedAt: 31 * time.Second, IsReady: isReady, StalenessMillis: stalenessMillis}
	}
	r := &probeRecord{starting: newHealth(32, false, 1<<60), ready: newHealth(34, true, 100), paused: newHealth(43, true, 5000),
		laterIncarnation: Incarnation{newInterval(35, 35), monitor, 2},
		gated: GatedRead{GatedExpectation{"rollback", true, true, true}, &client.Clearance{Blocking: []client.Blocker{{Name: GatedRobot}}},
			&client.Counts{Delivered: 1}, &Health{}}}
	r.local, r.remote = r.addMessage("north/to-monitor", 1, monitor, applied), r.addMessage("south/to-monitor", 1, monitor, applied)
	for _, m := range []*recordedMessage{&r.local, &r.remote} {
		again := *m.handoff
		again.Time, again.Generation = 33*time.Second, 1
		m.publish.Priority, m.handoff = "safety", &again
		r.addEvents(Event{Handoff: m.handoff})
	}
	duringPause := r.addMessage("north/in-pause", 1, monitor, applied)
	duringPause.publish.Priority, duringPause.publish.Interval, duringPause.final.Interval = "safety", newInterval(40, 41), newInterval(50, 51)
	duringPause.handoff.Time, duringPause.handoff.Generation = 44*time.Second, 1
	r.addEvents(Event{Handoff: &Handoff{Device: monitor, Sender: "north/" + UnrecordedStream}},
		Event{Fault: &Fault{Interval: newInterval(30, 31), Action: ActionReset, Node: monitor}},
		Event{Health: &r.starting}, Event{Health: &r.ready}, Event{Health: &r.paused}, Event{GatedRead: &r.gated},
		Event{Incarnation: &Incarnation{newInterval(29, 29), monitor, 1}}, Event{Incarnation: &r.laterIncarnation})
	r.lastNormal, r.lastSafety = r.fillSenderTable("normal", 3680), r.fillSenderTable("safety", 409)
	r.addComparisons("token_scope", "token_revoked", "token_revoked_at_start", "bad_input", "rejected_absent")
	return r
}

func (r *probeRecord) fillSenderTable(priority string, count int) (lastAccepted *NewSender) {
	for range count {
		lastAccepted = &NewSender{newInterval(60, 61), priority, http.StatusAccepted}
		r.addEvents(Event{NewSender: lastAccepted})
	}
	r.addEvents(Event{NewSender: &NewSender{newInterval(62, 63), priority, http.StatusInsufficientStorage}})
	return lastAccepted
}

var probeCorruptions = []corruption[*probeRecord]{
	{"ready_complete", "ready at once", func(r *probeRecord) { r.starting.IsReady, r.starting.UncommittedCount = true, 1 }},
	{"ready_complete", "only local messages are fetched again", func(r *probeRecord) { r.remote.handoff.Time += time.Minute }},
	{"staleness", "capped at 500 ms", func(r *probeRecord) { r.paused.StalenessMillis = 500 }},
	{"ready_registered", "same incarnation", func(r *probeRecord) { r.laterIncarnation.Number = 1 }},
	{"applied_reported", "never applied", func(r *probeRecord) { r.local.final.Peers[monitor] = delivered }},
	{"gated_clearance", "clear", func(r *probeRecord) { r.gated.Clearance = &client.Clearance{Clear: true} }},
	{"gated_clearance", "omitted blocker", func(r *probeRecord) { r.gated.Clearance.Blocking[0].Name = "another" }},
	{"gated_receipt", "receipt before the verdict", func(r *probeRecord) { r.gated.HasReceipt = false }},
	{"gated_receipt", "withdrawn receipt", func(r *probeRecord) { r.gated.Targets.Delivered = 0 }},
	{"gated_ready", "ready after a rollback", func(r *probeRecord) { r.gated.Health.IsReady = true }},
	{"sender_limit", "normal sender in the reserve", func(r *probeRecord) { r.lastSafety.Priority = "normal" }},
	{"sender_limit", "smaller reserve", func(r *probeRecord) { r.lastSafety.StatusCode = http.StatusInsufficientStorage }},
	{"sender_limit", "accepted after a refusal", func(r *probeRecord) { r.lastNormal.Interval = newInterval(64, 65) }},
	{"sender_limit", "other status", func(r *probeRecord) { r.lastNormal.StatusCode = http.StatusInternalServerError }},
	{"rejected_absent", "used key or sequence", (*probeRecord).falsifyComparisons},
	{"token_scope", "other code", (*probeRecord).falsifyComparisons},
	{"token_revoked", "other code", (*probeRecord).falsifyComparisons},
	{"token_revoked_at_start", "other code", (*probeRecord).falsifyComparisons},
	{"bad_input", "other code", (*probeRecord).falsifyComparisons},
}
