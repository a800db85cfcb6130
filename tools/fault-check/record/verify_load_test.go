package record

import (
	"net/http"
	"time"

	"github.com/kernwick/kernwick/client"
)

const firstRobot, secondRobot = "north-r0", "north-r1"

type loadRecord struct {
	testRecord
	alarm, nextAlarm, zonal, brief, resend, version, closureMessage recordedMessage
	rejected, rival                                                 Publish
	replay                                                          Replay
	probe                                                           DiskProbe
	closure                                                         Closure
	clearance, messageClearance                                     Clearance
	positions                                                       Positions
	immobilization                                                  Immobilization
	earlierAnswer, laterAnswer, stoppedAnswer                       ZoneAnswer
	transfer                                                        Transfer
	fault                                                           Fault
	socketQueue                                                     SocketQueue
}

func newCompleteStatus() *StatusCounts {
	return &StatusCounts{Counts: client.Counts{Total: 1, Delivered: 1}, Outcome: client.OutcomeComplete, ThresholdCount: 1}
}

// newLoadRecord has a case for each rule of ProfileLoad.
func newLoadRecord() *loadRecord {
	r := &loadRecord{
		rejected: Publish{Sender: "north/flood", Key: "rejected", Targets: []string{firstRobot}, RejectionCode: http.StatusInsufficientStorage},
		rival: Publish{Interval: newInterval(10, 11), Sender: "north/closures", Key: "rival", Priority: "safety", Subject: "a", IfLatest: "none",
			RejectionCode: http.StatusPreconditionFailed},
		probe: DiskProbe{newInterval(30, 31), firstRobot, map[string]uint64{"north/zonal": 1, "north/resend": 1, "north/closures": 1},
			map[string][]uint64{"north/alarm": {1, 2}}},
		closure:   Closure{"north", "a", "door", "id", false, newInterval(1, 2), newInterval(30, 31), http.StatusPreconditionFailed},
		positions: Positions{newInterval(8, 9), "north", map[string][]string{firstRobot: {"a", "b"}, secondRobot: {"a"}}},
		clearance: Clearance{Interval: newInterval(10, 10), Site: "north", Zone: "a", Level: client.LevelApplied, StatusCode: http.StatusOK,
			Answer: &client.Clearance{Clear: true, Total: 2, Stopped: []client.Blocker{{Name: secondRobot}}, Holders: []client.Holder{{Name: "door", ClosureID: "id"}}}},
		messageClearance: Clearance{Interval: newInterval(12, 13), Site: "north", Zone: "a",
			Answer: &client.Clearance{Clear: true, Total: 2, Immobilized: []client.Override{{Name: secondRobot}}}},
		immobilization: Immobilization{newInterval(11, 11.5), secondRobot, time.Second, true},
		earlierAnswer:  ZoneAnswer{Interval: newInterval(9, 9), Device: firstRobot, Closed: []string{"a"}, ValidForMillis: 1900},
		laterAnswer:    ZoneAnswer{Interval: newInterval(11, 11), Device: firstRobot, Closed: []string{"a"}, ValidForMillis: 1900},
		stoppedAnswer:  ZoneAnswer{Interval: newInterval(1, 1), Device: secondRobot, ValidForMillis: 1900},
		transfer:       Transfer{"north-x1", "south", []string{"south"}},
		fault:          Fault{Interval: newInterval(25, 28), Action: ActionKill, Node: firstRobot},
		socketQueue:    SocketQueue{Node: firstRobot, QueuedBytes: 6 * 64 << 10},
	}
	addMessage := func(stream string, index int, state client.PeerState) recordedMessage {
		return r.addMessage("north/"+stream, index, firstRobot, state)
	}
	r.alarm, r.nextAlarm = addMessage("alarm", 1, applied), addMessage("alarm", 2, delivered)
	r.zonal, r.brief, r.resend = addMessage("zonal", 1, delivered), addMessage("brief", 1, expired), addMessage("resend", 1, delivered)
	r.version = addMessage("mixed", 1, client.PeerState{State: client.StateRefused, Required: true, Reason: "version"})
	r.closureMessage = addMessage("closures", 1, delivered)
	r.alarm.publish.Priority, r.alarm.publish.IsFinal = "safety", true
	r.zonal.publish.Targets, r.zonal.publish.Zone = nil, "b"
	r.resend.publish.Targets, r.resend.publish.ResendOf = nil, r.brief.publish.ID
	r.brief.publish.Retention, r.version.publish.MinFormat = time.Second, 2
	r.closureMessage.publish.Subject, r.closureMessage.publish.IfLatest, r.messageClearance.MessageID = "a", "none", r.closureMessage.publish.ID
	r.closureMessage.status.Level, r.closureMessage.status.WaitCode = client.LevelApplied, http.StatusConflict
	r.replay = Replay{Key: r.alarm.publish.Key, ID: r.alarm.publish.ID, IsReplayed: true}
	r.addPeers(r.alarm, newInterval(22, 23), applied)
	r.addComparisons("status_code")
	r.addEvents(Event{Publish: &r.rejected}, Event{Publish: &r.rival}, Event{Replay: &r.replay}, Event{DiskProbe: &r.probe}, Event{Closure: &r.closure},
		Event{Clearance: &r.clearance}, Event{Clearance: &r.messageClearance}, Event{Positions: &r.positions}, Event{Immobilization: &r.immobilization},
		Event{ZoneAnswer: &r.earlierAnswer}, Event{ZoneAnswer: &r.laterAnswer}, Event{ZoneAnswer: &r.stoppedAnswer},
		Event{Transfer: &r.transfer}, Event{Fault: &r.fault}, Event{SocketQueue: &r.socketQueue})
	return r
}

var messageCorruptions = []corruption[*loadRecord]{
	{"receipt_on_disk", "lost message", func(r *loadRecord) { r.probe.Stored["north/alarm"] = []uint64{1} }},
	{"receipt_readable", "gap for a confirmed message", func(r *loadRecord) { r.brief.final.Peers[firstRobot] = delivered }},
	{"payload_intact", "changed bytes", func(r *loadRecord) { r.alarm.handoff.Checksum++ }},
	{"applied_stated", "skipped message", func(r *loadRecord) { r.alarm.handoff.Statement = StatementSkipped }},
	{"applied_stated", "message in a gap", func(r *loadRecord) { r.alarm.handoff.makeGap(1) }},
	{"applied_stated", "later handoff", func(r *loadRecord) { r.alarm.handoff.Time = time.Minute }},
	{"frozen_targets", "dropped target", func(r *loadRecord) { clear(r.alarm.final.Peers) }},
	{"zone_targets", "dropped robot", func(r *loadRecord) { clear(r.zonal.final.Peers) }},
	{"zone_targets", "robot outside", func(r *loadRecord) { r.zonal.final.Peers[secondRobot] = delivered }},
	{"resend_targets", "dropped target", func(r *loadRecord) { clear(r.resend.final.Peers) }},
	{"final_states", "delivered then expired", func(r *loadRecord) {
		r.addEvents(Event{Observation: &Observation{ID: r.brief.publish.ID, Peers: r.alarm.final.Peers}})
	}},
	{"final_states", "delivered then pending", func(r *loadRecord) { r.alarm.final.Interval = newInterval(8, 9) }},
	{"outcome", "complete below the threshold", func(r *loadRecord) { r.alarm.status.Outcome = client.OutcomeComplete }},
	{"outcome", "complete with an unverified site", func(r *loadRecord) {
		r.zonal.final.UnverifiedSites = []string{"south"}
		r.zonal.final.Status = newCompleteStatus()
	}},
	{"outcome", "complete with an unresolved site", func(r *loadRecord) {
		r.zonal.final.UnresolvedSites = []string{"south"}
		r.zonal.final.Status = newCompleteStatus()
	}},
	{"refusal_reason", "usable message", func(r *loadRecord) { r.version.publish.MinFormat = 1 }},
	{"no_early_expiry", "retained message", func(r *loadRecord) { r.brief.publish.Retention = time.Minute }},
	{"settled", "pending target", func(r *loadRecord) { r.alarm.final.Peers[firstRobot] = pending }},
	{"transfer", "member in both sites", func(r *loadRecord) { r.transfer.ActiveSites = Sites }},
	{"once_in_order", "repetition", func(r *loadRecord) { r.addEvents(Event{Handoff: r.nextAlarm.handoff}) }},
	{"once_in_order", "gap over a handled message", func(r *loadRecord) { r.nextAlarm.handoff.makeGap(1) }},
	{"issued_order", "swap", func(r *loadRecord) { r.alarm.publish.IssueIndex = 3 }},
	{"issued_order", "call that ended before its predecessor began", func(r *loadRecord) {
		r.nextAlarm.publish.IssueIndex, r.nextAlarm.publish.Interval = 0, newInterval(8, 9)
	}},
	{"receipt_readable", "unusable format", func(r *loadRecord) { r.alarm.publish.MinFormat = 2 }},
	{"status_code", "safety message beyond the capacity", func(r *loadRecord) { r.rejected.Priority = "safety" }},
	{"applied_reported", "scanner", func(r *loadRecord) { r.addMessage("north/files", 1, "north-s0", delivered) }},
	{"no_omission", "middle message", func(r *loadRecord) { r.alarm.handoff.Device = secondRobot }},
	{"no_omission", "last message", func(r *loadRecord) { r.nextAlarm.handoff.Device = secondRobot }},
	{"justified_gap", "retained message", func(r *loadRecord) { r.alarm.handoff.makeGap(1) }},
	{"only_targets", "other robot", func(r *loadRecord) { r.zonal.handoff.Device = secondRobot }},
	{"isolation", "delay of 3 s", func(r *loadRecord) { r.alarm.handoff.Time += time.Second }},
	{"safety_admitted", "rejection", func(r *loadRecord) { r.rejected.Priority = "safety" }},
	{"rejected_absent", "delivery", func(r *loadRecord) { r.resend.handoff.Key = r.rejected.Key }},
	{"recovery", "rejection", func(r *loadRecord) { r.rejected.IsFinal = true }},
	{"no_exit", "exit", func(r *loadRecord) { r.fault.Action = ActionExit }},
	{"accepted_saved", "unknown ID", func(r *loadRecord) { r.alarm.final.ErrorCode = http.StatusNotFound }},
	{"accepted_saved", "early purge", func(r *loadRecord) { r.alarm.final.ErrorCode = http.StatusGone }},
	{"accepted_saved", "reused sequence", func(r *loadRecord) { r.nextAlarm.publish.ID = r.alarm.publish.ID }},
	{"idempotent_key", "new ID", func(r *loadRecord) { r.replay.ID = "other" }},
	{"idempotent_key", "other content", func(r *loadRecord) { r.replay.HasOtherContent = true }},
	{"receipt_reachable", "paused robot", func(r *loadRecord) {
		r.addEvents(Event{Period: &Period{newInterval(9, 22), PeriodUnreachable, firstRobot}})
	}},
	{"applied_stated", "omitted message", func(r *loadRecord) { r.alarm.handoff.Statement = StatementOmitted }},
	{"applied_stated", "applied while pending", func(r *loadRecord) {
		r.addPeers(r.alarm, newInterval(13, 14), client.PeerState{State: client.StatePending, Required: true, Applied: true})
	}},
	{"applied_final", "withdrawal", func(r *loadRecord) { r.addPeers(r.alarm, newInterval(24, 25), delivered) }},
	{"applied_count", "delivered counted as applied", func(r *loadRecord) {
		r.closureMessage.status.Counts = client.Counts{Total: 1, Delivered: 1, Applied: 1}
	}},
	{"outcome", "success before applied", func(r *loadRecord) {
		r.closureMessage.status.Counts, r.closureMessage.status.Outcome = client.Counts{Total: 1, Delivered: 1}, client.OutcomeComplete
	}},
	{"outcome", "status 200 while pending", func(r *loadRecord) { r.closureMessage.status.WaitCode = http.StatusOK }},
	{"outcome", "pending at the threshold", func(r *loadRecord) { r.alarm.status.Counts = client.Counts{Total: 1, Delivered: 1} }},
	{"final_states", "count above a later list", func(r *loadRecord) { *r.brief.status = *newCompleteStatus() }},
	{"frozen_targets", "robot in the zone is not required", func(r *loadRecord) {
		r.closureMessage.final.Peers[firstRobot] = client.PeerState{State: client.StateDelivered}
	}},
	{"once_in_order", "swapped entries", func(r *loadRecord) { *r.alarm.handoff, *r.nextAlarm.handoff = *r.nextAlarm.handoff, *r.alarm.handoff }},
	{"once_in_order", "passed notice without a loss", func(r *loadRecord) {
		r.addEvents(Event{Handoff: &Handoff{Device: firstRobot, Sender: "north/alarm", GapStart: 1, Sequence: 1, GapReason: "passed"}})
	}},
	{"no_omission", "gap notice", func(r *loadRecord) { r.brief.handoff.Device = secondRobot }},
	{"accepted_saved", "other digest", func(r *loadRecord) { r.alarm.status.Digest = "other" }},
	{"idempotent_key", "no flag", func(r *loadRecord) { r.replay.IsReplayed = false }},
	{"if_latest", "ignored precondition", func(r *loadRecord) { r.closureMessage.publish.IfLatest = "other" }},
	{"if_latest", "rejection without a rival", func(r *loadRecord) { r.rival.Interval = newInterval(8, 9) }},
	{"socket_queue", "drop", func(r *loadRecord) { r.socketQueue.DropCount = 1 }},
	{"socket_queue", "overflow", func(r *loadRecord) { r.socketQueue.QueuedBytes++ }},
	{"status_code", "rejection without a cause", func(r *loadRecord) { r.rejected.RejectionCode = http.StatusUnprocessableEntity }},
	{"status_code", "other code", (*loadRecord).falsifyComparisons},
}

var zoneCorruptions = []corruption[*loadRecord]{
	{"clear_closed", "released zone", func(r *loadRecord) { r.closure.Release = newInterval(8, 9) }},
	{"clear_confirmed", "not applied", func(r *loadRecord) { r.earlierAnswer.Closed = nil }},
	{"clear_confirmed", "not delivered", func(r *loadRecord) { r.laterAnswer.Closed = nil }},
	{"clear_positions", "lapsed report", func(r *loadRecord) { r.positions.Interval = newInterval(5, 6) }},
	{"clear_positions", "omitted robot", func(r *loadRecord) { r.clearance.Answer.Total = 1 }},
	{"stop_guarantee", "recent closure of a robot with a permit", func(r *loadRecord) {
		r.closure.Close, r.stoppedAnswer.Interval = newInterval(8, 8), newInterval(7.9, 7.9)
		r.clearance.Answer.Clear = false
	}},
	{"stop_guarantee", "braking robot", func(r *loadRecord) { r.stoppedAnswer.Interval = newInterval(8, 8) }},
	{"zone_state", "stale answer", func(r *loadRecord) { r.stoppedAnswer.Interval = newInterval(3, 3) }},
	{"stale_release", "success", func(r *loadRecord) { r.closure.StaleReleaseCode = http.StatusOK }},
	{"clear_positions", "further robot", func(r *loadRecord) { r.clearance.Answer.Total = 3 }},
	{"clear_positions", "omitted robot beside a late report", func(r *loadRecord) {
		r.clearance.Answer.Total = 1
		r.addEvents(Event{Period: &Period{newInterval(5, 20), PeriodLateReport, "north"}})
	}},
	{"clear_answer", "status 409", func(r *loadRecord) { r.clearance.StatusCode = http.StatusConflict }},
	{"clear_answer", "clear with a blocker", func(r *loadRecord) { r.clearance.Answer.Blocking = r.clearance.Answer.Stopped }},
	{"clear_answer", "lost history", func(r *loadRecord) { r.messageClearance.Answer = &client.Clearance{Cause: "history_lost"} }},
	{"clear_closed", "no holder", func(r *loadRecord) { r.clearance.Answer.Holders = nil }},
	{"clear_closed", "unknown closure ID", func(r *loadRecord) { r.clearance.Answer.Holders[0].ClosureID = "other" }},
	{"closure_stands", "open zone", func(r *loadRecord) { r.clearance.Answer = &client.Clearance{Cause: client.CauseOpen} }},
	{"clear_confirmed", "robot outside the zone", func(r *loadRecord) { r.positions.Zones[firstRobot], r.laterAnswer.Closed = []string{"b"}, nil }},
	{"clear_confirmed", "not applied in an unknown position", func(r *loadRecord) { r.positions.Zones[firstRobot], r.earlierAnswer.Closed = nil, nil }},
	{"zone_state", "state from before the start", func(r *loadRecord) {
		r.stoppedAnswer.Interval, r.stoppedAnswer.StartedAt, r.stoppedAnswer.ValidForMillis = newInterval(3, 3), toTimestamp(2.5), 100
	}},
	{"zone_state", "validity above max_staleness", func(r *loadRecord) { r.laterAnswer.ValidForMillis = 2001 }},
	{"zone_state", "zone that was never closed", func(r *loadRecord) { r.laterAnswer.Closed = Zones }},
}

// blockOnlyByAnother keeps the answer about the message from being clear, by a robot outside the fleet.
func (r *loadRecord) blockOnlyByAnother() {
	r.messageClearance.Answer.Clear, r.messageClearance.Answer.Blocking = false, []client.Blocker{{Name: "another"}}
}

var messageClearanceCorruptions = []corruption[*loadRecord]{
	{"clear_message", "other subject", func(r *loadRecord) { r.closureMessage.publish.Subject = "b" }},
	{"clear_message", "superseded", func(r *loadRecord) { r.addMessage("north/closures", 2, firstRobot, delivered).publish.Subject = "a" }},
	{"clear_message", "expired by request", func(r *loadRecord) {
		r.addEvents(Event{Expiry: &Expiry{newInterval(11, 11), r.closureMessage.publish.ID}})
	}},
	{"clear_message", "seen as expired", func(r *loadRecord) { r.addPeers(r.closureMessage, newInterval(11, 11), expired) }},
	{"clear_message", "lapsed positions", func(r *loadRecord) { r.positions.Interval = newInterval(7, 8) }},
	{"clear_message", "wrong total", func(r *loadRecord) { r.messageClearance.Answer.Total = 1 }},
	{"clear_message", "pending", func(r *loadRecord) { r.addPeers(r.closureMessage, newInterval(14, 15), pending) }},
	{"clear_message", "unknown position", func(r *loadRecord) { r.positions.Zones["north-r2"] = nil }},
	{"clear_message", "not targeted", func(r *loadRecord) { r.messageClearance.Answer.Immobilized = nil }},
	{"clear_message", "stopped robot", func(r *loadRecord) {
		r.messageClearance.Answer.Immobilized, r.messageClearance.Answer.Stopped = nil, []client.Blocker{{Name: secondRobot}}
	}},
	{"clear_message", "paused robot", func(r *loadRecord) {
		r.addEvents(Event{Period: &Period{newInterval(9, 14), PeriodUnreachable, firstRobot}})
	}},
	{"clear_message", "omitted pending blocker", func(r *loadRecord) {
		r.blockOnlyByAnother()
		r.addPeers(r.closureMessage, newInterval(14, 15), pending)
	}},
	{"clear_message", "omitted unapplied blocker", func(r *loadRecord) {
		r.blockOnlyByAnother()
		r.messageClearance.Level = client.LevelApplied
	}},
	{"immobilized", "ended statement", func(r *loadRecord) { r.immobilization.Duration /= 10 }},
	{"immobilized", "withdrawn statement", func(r *loadRecord) {
		r.addEvents(Event{Immobilization: &Immobilization{newInterval(11.6, 11.7), secondRobot, 0, true}})
	}},
}
