package record

import (
	"time"

	"github.com/kernwick/kernwick/client"
)

const stateRobot, tugger = "west-r0", "west-t0"

type siteRecord struct {
	testRecord
	saved, lost, reused, toTugger         recordedMessage
	subscription                          Subscription
	closure, lostClosure                  Closure
	clearance, duplicate, besideClone     Clearance
	permit, tuggerPermit, clonePermit     ZoneAnswer
	report                                Report
	listed                                ListedPosition
	motion                                Motion
	serving, firstHeld, lastHeld, resumed SiteAnswer
	coldStart                             Period
	isolated                              Health
}

// newSiteRecord loses the entries from 30 s to 35 s, recovers at 40 s, resumes at 110 s, and runs a clone from 120 s to 140 s.
func newSiteRecord() *siteRecord {
	newClearance := func(seconds float64, answer client.Clearance) Clearance {
		answer.Holders = []client.Holder{{Name: "door", ClosureID: "id"}}
		return Clearance{Interval: newInterval(seconds, seconds+0.1), Site: FailingSite, Zone: "a", Level: client.LevelApplied, Answer: &answer}
	}
	newPermit := func(device string, seconds float64) ZoneAnswer {
		return ZoneAnswer{Interval: newInterval(seconds, seconds), Device: device, Closed: []string{"a"}, ValidForMillis: 900}
	}
	standing := Interval{MaxTimestamp, MaxTimestamp}
	r := &siteRecord{
		subscription: Subscription{tugger, 1, nil},
		closure:      Closure{Site: FailingSite, Zone: "a", Holder: "door", ID: "id", HasPayload: true, Close: newInterval(5, 6), Release: standing},
		lostClosure:  Closure{Site: FailingSite, Zone: "b", Holder: "door", ID: "lost", Close: newInterval(32, 33), Release: standing},
		clearance:    newClearance(10, client.Clearance{Clear: true, Total: 1}),
		duplicate:    newClearance(121, client.Clearance{Blocking: []client.Blocker{{Name: stateRobot, Cause: "duplicate"}}}),
		besideClone:  newClearance(130, client.Clearance{Blocking: []client.Blocker{{Name: stateRobot, Cause: "pending"}}}),
		permit:       newPermit(stateRobot, 11), tuggerPermit: newPermit(tugger, 11), clonePermit: newPermit(stateRobot, 115),
		report:  Report{9 * time.Second, 9 * time.Second, "fetch"},
		listed:  ListedPosition{newInterval(10, 11), stateRobot, []string{"a", "b"}},
		motion:  Motion{stateRobot, 8 * time.Second, 9 * time.Second},
		serving: SiteAnswer{newInterval(20, 20), 1, client.PhaseServing}, firstHeld: SiteAnswer{newInterval(42, 42), 2, client.PhaseHeld},
		lastHeld: SiteAnswer{newInterval(109, 109), 2, client.PhaseHeld}, resumed: SiteAnswer{newInterval(112, 112), 2, client.PhaseServing},
		coldStart: Period{newInterval(150, 155), PeriodColdStart, ""},
		isolated:  Health{Interval: newInterval(3, 3), Device: stateRobot, StalenessMillis: 1500},
	}
	r.clonePermit.IsClone = true
	r.saved, r.lost = r.addMessage("west/normal", 1, stateRobot, delivered), r.addMessage("west/normal", 2, stateRobot, delivered)
	r.lost.publish.Interval, r.lost.final.ErrorCode = newInterval(32, 33), 404
	r.reused = r.addMessage("west/normal", 3, stateRobot, delivered)
	r.reused.publish.ID, r.reused.handoff.Epoch, r.reused.handoff.Sequence = "west~normal~2~2", "2", 2
	r.reused.final.ID = r.reused.publish.ID
	r.toTugger = r.addMessage("west/bulk", 1, tugger, delivered)
	r.toTugger.handoff.Generation = 1
	r.addEvents(Event{Subscription: &r.subscription}, Event{Closure: &r.closure}, Event{Closure: &r.lostClosure},
		Event{Clearance: &r.clearance}, Event{Clearance: &r.duplicate}, Event{Clearance: &r.besideClone},
		Event{ZoneAnswer: &r.permit}, Event{ZoneAnswer: &r.tuggerPermit}, Event{ZoneAnswer: &r.clonePermit},
		Event{Report: &r.report}, Event{ListedPosition: &r.listed}, Event{Motion: &r.motion}, Event{Health: &r.isolated},
		Event{Location: &Location{stateRobot, "fetch", 0, []string{"a"}}}, Event{Location: &Location{tugger, "fetch", 0, []string{"c"}}},
		Event{SiteAnswer: &r.serving}, Event{SiteAnswer: &r.firstHeld}, Event{SiteAnswer: &r.lastHeld}, Event{SiteAnswer: &r.resumed},
		Event{Period: &Period{newInterval(2, 4), PeriodNoGateway, ""}}, Event{Period: &Period{newInterval(30, 35), PeriodLoss, ""}},
		Event{Period: &Period{newInterval(40, 41), PeriodRecovery, ""}}, Event{Period: &Period{newInterval(110, 111), PeriodResume, ""}},
		Event{Period: &Period{newInterval(120, 140), PeriodClone, stateRobot}}, Event{Period: &r.coldStart})
	r.addComparisons("one_result", "foreign_disk", "clear_at_last")
	return r
}

var siteCorruptions = []corruption[*siteRecord]{
	{"accepted_saved", "message from before the loss", func(r *siteRecord) { r.lost.publish.Interval = newInterval(28, 29) }},
	{"accepted_saved", "ID of a lost message with other content", func(r *siteRecord) { r.reused.handoff.Epoch = "1" }},
	{"once_in_order", "earlier epoch", func(r *siteRecord) { r.reused.handoff.Epoch = "0" }},
	{"once_in_order", "entry before the stored cursor", func(r *siteRecord) { r.subscription.IDs = []string{r.toTugger.publish.ID} }},
	{"no_omission", "tugger", func(r *siteRecord) { r.toTugger.handoff.makeGap(1) }},
	{"settled", "omitted message stays pending", func(r *siteRecord) {
		r.saved.handoff.Statement, r.saved.final.Peers[stateRobot] = StatementOmitted, pending
	}},
	{"zone_state", "permit without the closure", func(r *siteRecord) { r.permit.Closed = nil }},
	{"zone_state", "tugger without the payload", func(r *siteRecord) { r.tuggerPermit.Closed = nil }},
	{"zone_state", "lost closure before the resume", func(r *siteRecord) { r.clonePermit.Interval = newInterval(105, 105) }},
	{"clear_confirmed", "tugger without the payload", func(r *siteRecord) { r.tuggerPermit.Closed = nil }},
	{"clear_confirmed", "clone without the closure", func(r *siteRecord) { r.clonePermit.Closed = nil }},
	{"no_motion", "driving robot", func(r *siteRecord) { r.motion.Deadline = 11 * time.Second }},
	{"no_motion", "braking robot", func(r *siteRecord) { r.motion.Deadline = toTimestamp(9.8) }},
	{"stop_guarantee", "class without a guarantee", func(r *siteRecord) {
		r.tuggerPermit.Interval, r.clearance.Answer.Stopped = newInterval(7, 7), []client.Blocker{{Name: tugger}}
	}},
	{"positions_lapse", "late copy of an old report", func(r *siteRecord) { r.report.TicketAt = 7 * time.Second }},
	{"latest_position", "position without the zone", func(r *siteRecord) { r.listed.Zones = []string{"b"} }},
	{"latest_position", "robot is not counted", func(r *siteRecord) { r.clearance.Answer.Total = 0 }},
	{"unsupported_blocks", "no payload", func(r *siteRecord) { r.closure.HasPayload = false }},
	{"recovery_holds", "same number", func(r *siteRecord) { r.firstHeld.History = 1 }},
	{"recovery_holds", "new number without a recovery", func(r *siteRecord) { r.resumed.History = 3 }},
	{"recovery_holds", "serving before the resume", func(r *siteRecord) { r.lastHeld.Phase = client.PhaseServing }},
	{"hold_grants_nothing", "permit", func(r *siteRecord) { r.permit.Interval = newInterval(105, 105) }},
	{"hold_grants_nothing", "clear zone", func(r *siteRecord) { r.clearance.Interval = newInterval(105, 105) }},
	{"loss_grants_nothing", "permit before the recovery", func(r *siteRecord) { r.permit.Interval = newInterval(37, 37) }},
	{"loss_grants_nothing", "clear zone within 61 s", func(r *siteRecord) { r.clearance.Interval = newInterval(100, 100) }},
	{"cold_start", "5.1 s", func(r *siteRecord) { r.coldStart.End = toTimestamp(155.1) }},
	{"clone_blocks", "clear after the detection", func(r *siteRecord) { r.besideClone.Answer.Clear = true }},
	{"clone_detected", "no detection", func(r *siteRecord) {
		r.duplicate.Answer.Blocking[0].Cause, r.besideClone.Answer.Clear = "pending", true
	}},
	{"one_machine", "two permits", func(r *siteRecord) { r.permit.Interval = newInterval(114.5, 114.5) }},
	{"stale_without_ledger", "staleness of 0", func(r *siteRecord) { r.isolated.StalenessMillis = 0 }},
	{"one_result", "other result", (*siteRecord).falsifyComparisons},
	{"foreign_disk", "other exit code", (*siteRecord).falsifyComparisons},
	{"clear_at_last", "not clear", (*siteRecord).falsifyComparisons},
}
