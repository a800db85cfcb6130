package record

import (
	"time"

	"github.com/kernwick/kernwick/client"
)

const distantRobot, parkedRobot, joinedRobot = "west-r1", "west-r2", "west-j0"

type operationsRecord struct {
	testRecord
	message                                     recordedMessage
	clearance                                   Clearance
	distantPermit, parkedPermit, joinedPermit   ZoneAnswer
	earlier, latest                             Measurement
	entry                                       Location
	parking                                     Parking
	assignment, rollout                         Offer
	assigned, canaryVersion, laterVersion       Handoff
	status                                      ArtifactStatus
	closeEvent, publishEvent, outcome, lateCopy StreamEvent
}

// newOperationsRecord has a zone that is closed from 10 s to 20 s, and clear at 10.2 s by one robot's lookahead and another's parking.
// The version v1 is assigned from 1 s, and r1 is rolled out from 30 s.
func newOperationsRecord() *operationsRecord {
	newPermit := func(device string, seconds float64, validForMillis int64) ZoneAnswer {
		return ZoneAnswer{Interval: newInterval(seconds, seconds), Device: device, ValidForMillis: validForMillis}
	}
	newMeasurement := func(seconds float64) Measurement {
		return Measurement{newInterval(seconds, seconds), distantRobot, []string{"b"}, toTimestamp(seconds), 1428 * time.Millisecond, true}
	}
	newVersion := func(device, version string, sequence uint64, seconds float64) Handoff {
		return Handoff{Time: toTimestamp(seconds), Device: device, Sender: ArtifactSender, Epoch: "1", Sequence: sequence, Key: version, Statement: StatementHandled}
	}
	r := &operationsRecord{
		clearance: Clearance{Interval: newInterval(10.2, 10.3), Site: FailingSite, Zone: "a", Level: client.LevelApplied,
			Answer: &client.Clearance{Clear: true, Holders: []client.Holder{{Name: "door", ClosureID: "id"}}, Parked: []client.Parking{{Name: parkedRobot}, {Name: joinedRobot}}}},
		distantPermit: newPermit(distantRobot, 10.4, 500), parkedPermit: newPermit(parkedRobot, 5.5, 400), joinedPermit: newPermit(joinedRobot, 5, 0),
		earlier: newMeasurement(9), latest: newMeasurement(10),
		entry:      Location{distantRobot, "fetch", 21 * time.Second, []string{"a", "b"}},
		parking:    Parking{Device: parkedRobot, Park: newInterval(4, 5), Unpark: newInterval(15, 16)},
		assignment: Offer{Interval: newInterval(1, 50), Version: "v1"},
		rollout:    Offer{Interval: newInterval(30, 50), Version: "r1", Canary: parkedRobot},
		assigned:   newVersion(distantRobot, "v1", 1, 2), canaryVersion: newVersion(parkedRobot, "r1", 2, 31), laterVersion: newVersion(distantRobot, "r1", 3, 32),
		status: ArtifactStatus{newInterval(3, 4), client.LevelApplied, true, []client.ArtifactPeer{{Name: distantRobot, State: client.ArtifactCurrent, Assigned: "v1"}}},
	}
	r.message = r.addMessage("west/normal", 1, distantRobot, delivered)
	r.closeEvent = StreamEvent{Time: 12 * time.Second, Reader: "first", Kind: "zone_close", ID: "1", Zone: "a", State: "door", Checksum: 1}
	r.publishEvent = StreamEvent{Time: 12 * time.Second, Reader: "first", Kind: "publish", ID: "2", Message: r.message.publish.ID, Checksum: 2}
	r.outcome = StreamEvent{Time: 12 * time.Second, Reader: "first", Kind: "outcome", ID: "3", Message: r.message.publish.ID, State: "complete", Checksum: 3}
	lateClose, latePublish := r.closeEvent, r.publishEvent
	r.lateCopy = r.outcome
	lateClose.Reader, latePublish.Reader, r.lateCopy.Reader = "late", "late", "late"
	for _, e := range []*StreamEvent{&r.closeEvent, &r.publishEvent, &r.outcome, &lateClose, &latePublish, &r.lateCopy} {
		r.addEvents(Event{StreamEvent: e})
	}
	r.addEvents(Event{Closure: &Closure{Site: FailingSite, Zone: "a", Holder: "door", ID: "id", Close: newInterval(10, 10.1), Release: newInterval(20, 20)}},
		Event{Clearance: &r.clearance}, Event{ZoneAnswer: &r.distantPermit}, Event{ZoneAnswer: &r.parkedPermit}, Event{ZoneAnswer: &r.joinedPermit},
		Event{Report: &Report{10 * time.Second, 10 * time.Second, "fetch"}}, Event{Measurement: &r.earlier}, Event{Measurement: &r.latest},
		Event{Location: &Location{distantRobot, "fetch", 0, []string{"b"}}}, Event{Location: &r.entry},
		Event{Parking: &r.parking}, Event{Parking: &Parking{Device: joinedRobot, Unpark: newInterval(40, 41), IsJoin: true}},
		Event{Offer: &r.assignment}, Event{Offer: &r.rollout}, Event{ArtifactStatus: &r.status},
		Event{Handoff: &r.assigned}, Event{Handoff: &r.canaryVersion}, Event{Handoff: &r.laterVersion})
	r.addComparisons("stale_ticket", "join_refused", "artifact_at_last")
	return r
}

var operationsCorruptions = []corruption[*operationsRecord]{
	{"lookahead", "1 ms too short", func(r *operationsRecord) { r.latest.Lookahead -= time.Millisecond }},
	{"lookahead", "latest report lists the zone", func(r *operationsRecord) { r.latest.Zones = []string{"a", "b"} }},
	{"lookahead", "lapsed report", func(r *operationsRecord) { r.latest.TicketAt = 8 * time.Second }},
	{"lookahead", "report after the answer", func(r *operationsRecord) { r.earlier.Lookahead, r.latest.Interval = 0, newInterval(11, 11) }},
	{"no_entry", "entry before the release", func(r *operationsRecord) { r.entry.Time = 19 * time.Second }},
	{"parked_no_lease", "renewed permit", func(r *operationsRecord) { r.parkedPermit.ValidForMillis = 600 }},
	{"parked_listed", "robot is not parked", func(r *operationsRecord) { r.parking.Unpark = newInterval(9, 10) }},
	{"parked_listed", "braking robot", func(r *operationsRecord) {
		r.parking.Park, r.parkedPermit.Interval = newInterval(9, 10), newInterval(9.6, 9.6)
	}},
	{"joined_no_lease", "permit before the approval", func(r *operationsRecord) { r.joinedPermit.ValidForMillis = 900 }},
	{"stale_ticket", "other status code", (*operationsRecord).falsifyComparisons},
	{"join_refused", "other exit code", (*operationsRecord).falsifyComparisons},
	{"artifact_at_last", "not complete", (*operationsRecord).falsifyComparisons},
	{"artifact_intact", "changed bytes", func(r *operationsRecord) { r.assigned.Checksum++ }},
	{"artifact_intact", "version before its assignment", func(r *operationsRecord) { r.assignment.Start = 3 * time.Second }},
	{"artifact_assigned", "replaced assignment", func(r *operationsRecord) { r.assignment.End = 2 * time.Second }},
	{"artifact_current", "skipped version", func(r *operationsRecord) { r.assigned.Statement = StatementSkipped }},
	{"artifact_current", "version that is handled later", func(r *operationsRecord) { r.assigned.Time = 5 * time.Second }},
	{"artifact_current", "rollback that has not arrived", func(r *operationsRecord) {
		r.status.Level, r.status.Interval = client.LevelDelivered, newInterval(40, 41)
	}},
	{"artifact_current", "version that never arrives, and a later wipe", func(r *operationsRecord) {
		r.status.Level = client.LevelDelivered
		r.assigned.makeGap(1)
		r.addEvents(Event{Fault: &Fault{Interval: newInterval(40, 41), Action: ActionWipe, Node: distantRobot}})
	}},
	{"artifact_current", "complete with a pending robot", func(r *operationsRecord) { r.status.Peers[0].State = client.ArtifactPending }},
	{"rollout_waves", "second wave within the soak", func(r *operationsRecord) { r.laterVersion.Time -= time.Millisecond }},
	{"rollout_waves", "second wave after a failure", func(r *operationsRecord) { r.canaryVersion.Statement = StatementSkipped }},
	{"event_order", "repeated event", func(r *operationsRecord) { r.addEvents(Event{StreamEvent: &r.outcome}) }},
	{"event_order", "other content", func(r *operationsRecord) { r.lateCopy.Checksum++ }},
	{"event_order", "other order", func(r *operationsRecord) { r.closeEvent, r.publishEvent = r.publishEvent, r.closeEvent }},
	{"event_order", "other event after a loss, without a gap", func(r *operationsRecord) {
		r.lateCopy.ID = "4"
		r.addEvents(Event{Period: &Period{newInterval(11.5, 13), PeriodLoss, ""}})
	}},
	{"event_order", "gap without a recovery", func(r *operationsRecord) { r.closeEvent.Kind = "gap" }},
	{"event_complete", "no close", func(r *operationsRecord) { r.closeEvent.Kind = "position" }},
	{"event_complete", "no publish", func(r *operationsRecord) { r.publishEvent.Kind = "receipt" }},
	{"event_complete", "no outcome", func(r *operationsRecord) { r.outcome.Kind = "receipt" }},
	{"event_outcome", "failed although delivered", func(r *operationsRecord) { r.outcome.State = "failed" }},
	{"event_outcome", "complete while a target is unreachable", func(r *operationsRecord) {
		r.addEvents(Event{Period: &Period{newInterval(9, 13), PeriodUnreachable, distantRobot}})
	}},
}
