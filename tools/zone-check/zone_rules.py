"""The promises about zones. Each rule yields (is_kept, evidence) for each case that it can decide."""

import bisect

from fleet import BRAKING_TIME, MAX_STALENESS, POSITION_TTL, ZONES
from history import covers_request, merge_periods

ROUNDING_ERROR = 0.002
DUPLICATE_DETECTION_TIME = 3.0


def list_stopped_robots(answer):
    return [robot["name"] for robot in answer["body"].get("stopped", [])]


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
        yield bool(holders) and all(holder["closure_id"] in possible_ids or holder["name"] in {"recovery", *lost_holders}
                                    or history.list_revived_closes(answer, holder) for holder in holders), answer


def check_closure_stands(history):
    """The ledger lists an acknowledged closure until its release."""
    for answer in history.events["clearance"]:
        holders = answer["body"].get("holders", [])
        if holders or answer["body"].get("cause") == "open":
            for closure in history.list_standing_closures(answer["zone"], answer["sent"], answer["received"]):
                if answer["received"] < closure.lost_at:
                    yield any(holder["closure_id"] == closure.closure_id for holder in holders), answer


def check_recovery_closes_zones(history):
    """The holder `recovery` closes every zone within 15 s of a loss of history."""
    for loss in history.events["history_loss"]:
        zones = {answer["zone"] for answer in history.events["clearance"] if loss["outage_start"] < answer["received"] < loss["time"] + 15
                 and any(holder["name"] == "recovery" for holder in answer["body"].get("holders", []))}
        yield zones == set(ZONES), loss


def check_permit_has_closures(history):
    """A robot may move only with each closure from before its node's start, and from before it was last current."""
    for permit in history.events["permit"]:
        started_at = max(start["time"] for start in history.events["start"] if start["node"] == permit["robot"] and start["time"] < permit["sent"])
        current_at = max(started_at, permit["sent"] + permit["valid_for"] - MAX_STALENESS - ROUNDING_ERROR)
        reads_state = history.robots[permit["robot"]]["reads_state"]
        for zone in ZONES:
            if any(reads_state or closure.has_payload and permit["received"] < closure.lost_at
                   for closure in history.list_standing_closures(zone, current_at, permit["received"])):
                yield zone in permit["closed"] and permit["valid_for"] <= MAX_STALENESS, permit


def check_clear_means_known(history):
    """After a clear answer, the next permit of each robot in the zone has the closure."""
    permits = {robot: [permit for permit in history.events["permit"] if permit["robot"] == robot] for robot in history.robots}
    for answer in history.clear_answers:
        for robot in history.list_robots_in_zone(answer):
            index = bisect.bisect(permits[robot], answer["received"], key=lambda permit: permit["sent"])
            for permit in permits[robot][index:index + 1]:
                if any((closure.has_payload or history.robots[robot]["reads_state"]) and permit["received"] < closure.lost_at
                       for closure in history.list_standing_closures(answer["zone"], answer["sent"], permit["received"])):
                    yield answer["zone"] in permit["closed"], {"answer": answer, "permit": permit}


def check_no_motion_when_clear(history):
    """No robot moves in a zone that is clear at level=applied. At any level, none that is listed as stopped does."""
    for answer in history.clear_answers:
        for robot in history.list_robots_in_zone(answer):
            if answer["level"] == "applied" or robot in list_stopped_robots(answer):
                yield not covers_request(history.motion_periods[robot], answer), {"robot": robot, "answer": answer}


def find_first_sighting(history, release):
    """Returns since when the closure of release is known to have stood. One that was released and returned with a loss starts again."""
    closure_id = release["closure_id"]
    released_at = max((earlier["received"] for earlier in history.events["release"]
                       if earlier["closure_id"] == closure_id and earlier.get("status") == 200 and earlier["received"] < release["sent"]), default=0)
    return min([release["sent"]] + [
        answer["received"] for answer in history.events["clearance"]
        if released_at < answer["sent"] and any(holder["closure_id"] == closure_id for holder in answer["body"].get("holders", []))])


def check_stop_guarantee(history):
    """Only a class with a guarantee counts as stopped, and only after max_staleness + braking_time of closure."""
    periods = {zone: [(closure.possible_start, closure.possible_end) for closure in history.closures[zone]] for zone in ZONES}
    for release in history.events["release"]:
        if release["holder"] == "recovery":
            # A further loss can precede the release, as after a refused one.
            seen_at = find_first_sighting(history, release)
            start = max((loss["outage_start"] for loss in history.events["history_loss"] if loss["outage_start"] < seen_at), default=0)
            periods[release["zone"]].append((start, release["received"]))
    for answer in history.events["clearance"]:
        for robot in list_stopped_robots(answer):
            revived_periods = [(close["sent"], answer["received"]) for holder in answer["body"].get("holders", [])
                               for close in history.list_revived_closes(answer, holder)]
            is_due = any(start + MAX_STALENESS + BRAKING_TIME <= answer["received"] and answer["sent"] <= end
                         for start, end in merge_periods(periods[answer["zone"]] + revived_periods))
            yield is_due and history.robots[robot]["reads_state"], answer


def check_positions_lapse(history):
    """No zone is clear while the feed of any robot has been silent for its ttl."""
    for source in {robot["source"] for robot in history.robots.values()}:
        reports = [report for report in history.events["report"] if report["request"]["source"] == source]
        for answer in history.clear_answers:
            index = bisect.bisect(reports, answer["received"], key=lambda report: report["sent"]) - 1
            yield index >= 0 and answer["sent"] < reports[index]["sent"] + POSITION_TTL, answer


def check_unsupported_blocks(history):
    """In a site with robots without zone_state, a zone is clear only if a closure has a payload."""
    has_payload_robots = not all(robot["reads_state"] for robot in history.robots.values())
    ids = {close["body"].get("closure_id") for close in history.events["close"] if close["has_payload"]}
    for answer in history.clear_answers:
        yield not has_payload_robots or any(
            holder["closure_id"] in ids or any(close["has_payload"] for close in history.list_revived_closes(answer, holder))
            for holder in answer["body"].get("holders", [])), answer


def check_clone_blocks(history):
    """The zone of a robot is not clear while a copy of it runs, except by its stop guarantee before the copy is detected."""
    for clone in history.events["clone"]:
        blocker = {"name": clone["node"], "cause": "duplicate"}
        detected_at = min([clone["start"] + DUPLICATE_DETECTION_TIME] + [
            answer["received"] for answer in history.events["clearance"] if clone["start"] < answer["sent"] and blocker in answer["body"].get("blocking", [])])
        for answer in history.events["clearance"]:
            if clone["start"] < answer["sent"] and answer["received"] < clone["time"] and clone["node"] in history.list_robots_in_zone(answer):
                is_covered = clone["node"] in list_stopped_robots(answer) and answer["sent"] < detected_at
                yield is_covered or not answer["body"].get("clear"), answer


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


RULES = [check_status_code, check_clear_is_closed, check_closure_stands, check_recovery_closes_zones, check_permit_has_closures,
         check_clear_means_known, check_no_motion_when_clear, check_stop_guarantee, check_positions_lapse,
         check_unsupported_blocks, check_clone_blocks, check_foreign_disk, check_site_recovers]
