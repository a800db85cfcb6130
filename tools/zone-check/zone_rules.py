"""The promises about zones. Each rule yields (is_kept, evidence) for each case that it can decide."""

import bisect
import collections
import itertools
from collections.abc import Iterator
from typing import Any

from fleet import BRAKING_TIME, MAX_STALENESS, POSITION_TTL, RESUME_WAIT, ZONES
from history import MAX_ANSWER_DELAY, History, covers_request, merge_periods

ROUNDING_ERROR = 0.002
# Counted from the clone's connection. The manual has about 3 s from its registration.
DUPLICATE_DETECTION_TIME = 4.0
COLD_START_TIME = 5.0

Cases = Iterator[tuple[bool, Any]]


def list_stopped_robots(answer):
    return [robot["name"] for robot in answer["body"].get("stopped", [])]


def get_current_time(permit: dict[str, Any]) -> float:
    """Returns the earliest time at which the robot's node can have been current, according to permit."""
    return permit["sent"] + permit["valid_for"] - MAX_STALENESS - ROUNDING_ERROR


def list_grants(history: History) -> list[dict[str, Any]]:
    """Returns each clear answer and each permit, with a period in which the site must have been serving at some instant."""
    return ([{"sent": answer["sent"], "received": answer["received"], "event": answer} for answer in history.clear_answers]
            + [{"sent": get_current_time(permit), "received": permit["received"], "event": permit} for permit in history.events["permit"]])


def check_status_code(history):
    """A clearance request returns 200 exactly if the zone is clear, and then no robot blocks."""
    for answer in history.events["clearance"]:
        is_clear = bool(answer["body"].get("clear"))
        if answer.get("status"):
            yield (answer["status"] == 200) == is_clear and not (is_clear and answer["body"]["blocking"]), answer


def check_clear_is_closed(history):
    """A clear zone has holders, and none of them is released."""
    for answer in history.clear_answers:
        possible_ids = {closure.closure_id for closure in history.closures[answer["zone"]]
                        if closure.possible_start < answer["received"] and answer["sent"] < closure.possible_end}
        # A lost history may have executed an unanswered attempt of a close, under another ID than the call returned.
        lost_holders = {close["holder"] for close in history.events["close"] if history.find_loss(answer) and history.overlaps_loss(close)
                        and close["zone"] == answer["zone"] and close["sent"] < answer["received"] and answer["sent"] < close["received"]}
        holders = answer["body"].get("holders", [])
        yield bool(holders) and all(holder["closure_id"] in possible_ids or holder["name"] in lost_holders
                                    or history.list_revived_closes(answer, holder) for holder in holders), answer


def check_closure_stands(history):
    """The ledger lists an acknowledged closure until its release."""
    for answer in history.events["clearance"]:
        holders = answer["body"].get("holders", [])
        if holders or answer["body"].get("cause") == "open":
            for closure in history.list_standing_closures(answer["zone"], answer["sent"], answer["received"]):
                if answer["received"] < closure.lost_at:
                    yield any(holder["closure_id"] == closure.closure_id for holder in holders), answer


def check_recovery_holds_site(history: History) -> Cases:
    """Only a recovery changes the history's number, and raises it. The site is then held until the resume."""
    answers = [answer for answer in history.events["site"] if answer["body"].get("quorum")]
    for answer in answers:
        begun = [recovery for recovery in history.events["recovery"] if recovery["start"] < answer["received"]]
        ended = [recovery for recovery in begun if recovery["time"] < answer["sent"]]
        is_held = any(answer["received"] < history.find_resumption(recovery["time"]) for recovery in ended)
        yield answer["body"]["history"] > len(ended) and (answer["body"]["phase"] == "held" or not is_held), answer
    for earlier, later in itertools.pairwise(answers):
        is_recovering = any(recovery["start"] < later["received"] and earlier["sent"] < recovery["time"] for recovery in history.events["recovery"])
        change = later["body"]["history"] - earlier["body"]["history"]
        yield change == 0 or change > 0 and is_recovering, later


def check_hold_grants_nothing(history: History) -> Cases:
    """While the site is held or halted, no zone is clear and no robot's permit is renewed."""
    grants = list_grants(history)
    for hold in history.holds:
        violations = [grant["event"] for grant in grants if covers_request([hold], grant)]
        yield not violations, {"hold": hold, "violations": violations[:3]}


def check_loss_grants_nothing(history: History) -> Cases:
    """After a loss of history, no zone is clear and no permit is renewed until 61 s after the recovery."""
    grants = list_grants(history)
    for loss in history.events["history_loss"]:
        starts = [recovery["start"] for recovery in history.events["recovery"] if recovery["start"] > loss["outage_start"]]
        period = [loss["outage_start"] + MAX_ANSWER_DELAY, min(starts, default=history.settled_at) + RESUME_WAIT]
        violations = [grant["event"] for grant in grants if covers_request([period], grant)]
        yield not violations, {"hold": period, "violations": violations[:3]}


def check_cold_start_is_unattended(history: History) -> Cases:
    """A zone is clear within 5 s after every node has returned from a power cut."""
    for event in history.events["cold_start"]:
        yield event["time"] - event["start"] <= COLD_START_TIME, event


def check_permit_has_closures(history):
    """A robot may move only with each closure from before its node's start, and from before it was last current."""
    for permit in history.events["permit"]:
        started_at = max(start["time"] for start in history.events["start"] if start["node"] == permit["robot"] and start["time"] < permit["sent"])
        current_at = max(started_at, get_current_time(permit))
        reads_state = history.robots[permit["robot"]]["reads_state"]
        for zone in ZONES:
            if any(reads_state or closure.has_payload and permit["received"] < closure.lost_at
                   for closure in history.list_standing_closures(zone, current_at, permit["received"])):
                yield zone in permit["closed"] and permit["valid_for"] <= MAX_STALENESS, permit


def check_clear_means_known(history):
    """After a clear answer, the next permit of each machine of the site has the closure, in the zone or outside it."""
    permits = collections.defaultdict(list)
    for permit in history.events["permit"]:
        permits[permit["robot"], permit.get("is_clone")].append(permit)
    for answer in history.clear_answers:
        for (robot, _), machine_permits in permits.items():
            index = bisect.bisect(machine_permits, answer["received"], key=lambda permit: permit["sent"])
            for permit in machine_permits[index:index + 1]:
                if any((closure.has_payload or history.robots[robot]["reads_state"]) and permit["received"] < closure.lost_at
                       for closure in history.list_standing_closures(answer["zone"], answer["sent"], permit["received"])):
                    yield answer["zone"] in permit["closed"], {"answer": answer, "permit": permit}


def check_no_motion_when_clear(history):
    """No robot moves in a zone that is clear at level=applied. At any level, none that is listed as stopped does."""
    for answer in history.clear_answers:
        for robot in history.list_robots_in_zone(answer):
            if answer["level"] == "applied" or robot in list_stopped_robots(answer):
                yield not covers_request(history.motion_periods[robot], answer), {"robot": robot, "answer": answer}


def check_stop_guarantee(history):
    """Only a class with a guarantee counts as stopped, and only after max_staleness + braking_time of closure."""
    periods = {zone: [(closure.possible_start, closure.possible_end) for closure in history.closures[zone]] for zone in ZONES}
    for answer in history.events["clearance"]:
        for robot in list_stopped_robots(answer):
            revived_periods = [(close["sent"], answer["received"]) for holder in answer["body"].get("holders", [])
                               for close in history.list_revived_closes(answer, holder)]
            is_due = any(start + MAX_STALENESS + BRAKING_TIME <= answer["received"] and answer["sent"] <= end
                         for start, end in merge_periods(periods[answer["zone"]] + revived_periods))
            yield is_due and history.robots[robot]["reads_state"], answer


def check_positions_lapse(history: History) -> Cases:
    """No zone is clear once the ttl has passed since the latest ticket of any feed's reports, however late or often they arrive."""
    for source in {robot["source"] for robot in history.robots.values()}:
        reports = sorted((report["sent"], report["ticket_received"]) for report in history.events["report"] if report["request"]["source"] == source)
        ticket_times = list(itertools.accumulate((ticket_received for _, ticket_received in reports), max))
        for answer in history.clear_answers:
            index = bisect.bisect(reports, (answer["received"],)) - 1
            yield index >= 0 and answer["sent"] < ticket_times[index] + POSITION_TTL, answer


def check_latest_position_counts(history: History) -> Cases:
    """A valid position has every zone in which its robot is, also just after an old report. A clear answer counts each such robot."""
    for answer in history.events["members"]:
        for member in answer["body"].get("members", []):
            if not member.get("position_lapsed") and not history.find_loss(answer):
                zones = [zone for zone in ZONES if covers_request(history.zone_periods[member["name"], zone], answer)]
                yield set(zones) <= set(member["zones"]), {"member": member, "zones": zones, "sent": answer["sent"]}
    for answer in history.clear_answers:
        yield answer["body"]["total"] >= len(history.list_robots_in_zone(answer)), answer


def check_repeated_call_has_one_result(history: History) -> Cases:
    """A late copy of a close, a release or a publish gets the result of the original."""
    for answer in history.events["replay"]:
        if answer["status"] not in (0, 429, 503) and not history.overlaps_loss(answer):
            results = [(call["status"] < 300, call["body"].get("id"), call["body"].get("closure_id")) for call in (answer, answer["original"])]
            yield results[0] == results[1], answer


def check_unsupported_blocks(history):
    """In a site with robots without zone_state, a zone is clear only if a closure has a payload."""
    has_payload_robots = not all(robot["reads_state"] for robot in history.robots.values())
    ids = {close["body"].get("closure_id") for close in history.events["close"] if close["has_payload"]}
    for answer in history.clear_answers:
        yield not has_payload_robots or any(
            holder["closure_id"] in ids or any(close["has_payload"] for close in history.list_revived_closes(answer, holder))
            for holder in answer["body"].get("holders", [])), answer


def check_clone_blocks(history: History) -> Cases:
    """Two machines with one key are detected, and no zone is then clear until `members confirm`."""
    for clone in history.events["clone"]:
        blocker = {"name": clone["node"], "cause": "duplicate"}
        detected_at = min([clone["start"] + DUPLICATE_DETECTION_TIME] + [
            answer["received"] for answer in history.events["clearance"] if clone["start"] < answer["sent"] and blocker in answer["body"].get("blocking", [])])
        for answer in history.events["clearance"]:
            if detected_at < answer["sent"] and answer["received"] < clone["time"]:
                yield not answer["body"].get("clear"), answer


def check_one_machine_has_permits(history: History) -> Cases:
    """A clone never has a permit while its original has one."""
    periods = {robot: merge_periods((permit["received"], permit["sent"] + permit["valid_for"]) for permit in history.events["permit"]
                                    if permit["robot"] == robot and not permit.get("is_clone")) for robot in history.robots}
    for permit in history.events["permit"]:
        if permit.get("is_clone"):
            yield not covers_request(periods[permit["robot"]], permit), permit


def check_foreign_disk(history):
    """A node exits with an error on another node's data directory."""
    for event in history.events["foreign_disk"]:
        yield event["exit_code"] == 1, event


def check_site_recovers(history):
    """No client or fault times out, and after the faults every zone becomes clear."""
    for error in history.events["error"]:
        yield False, error
    for zone in ZONES:
        answers = [answer for answer in history.events["clearance"] if answer["zone"] == zone and answer["sent"] > history.settled_at]
        yield any(answer["body"].get("clear") for answer in answers), {"zone": zone, "answers": answers}


RULES = [check_status_code, check_clear_is_closed, check_closure_stands, check_recovery_holds_site, check_hold_grants_nothing,
         check_loss_grants_nothing, check_cold_start_is_unattended, check_permit_has_closures, check_clear_means_known,
         check_no_motion_when_clear, check_stop_guarantee, check_positions_lapse, check_latest_position_counts,
         check_repeated_call_has_one_result, check_unsupported_blocks, check_clone_blocks, check_one_machine_has_permits,
         check_foreign_disk, check_site_recovers]
