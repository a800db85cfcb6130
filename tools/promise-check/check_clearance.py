"""Checks that every clearance answer could have been true at one instant of its request."""

import math

from model import get_latest_effect_time
from position_feed import POSITION_TTL


def check_clearances(record):
    supersession_times = {}
    for messages in record.messages_by_sender.values():
        earliest_ends = {}
        for message in reversed(messages):
            subject = message["query"].get("subject")
            supersession_times[message["body"]["id"]] = earliest_ends.get(subject, math.inf)
            earliest_ends[subject] = min(earliest_ends.get(subject, math.inf), message["end"])
    for event in record.events["clearance"]:
        body = event["body"]
        causes = {body["cause"]} if "cause" in body else {robot["cause"] for robot in body["blocking"]}
        record.coverage.update(f"clearance {cause}" for cause in causes or ["clear"])
        if "code" in event:
            record.require(event["code"] == (200 if body["clear"] else 409), "api unexpected_code", event)
        record.require(body["clear"] != bool(causes), "clearance inconsistent_body", body)
        record.require("history_lost" not in causes, "P6 history_lost", event["id"])
        if body["clear"] and event.get("level"):
            record.coverage["clearance clear at level applied"] += 1
        for override in body.get("immobilized") or []:
            record.coverage["clearance with an immobilized robot"] += 1
            record.require(record.may_be_immobilized(override["name"], event["start"], event["end"]),
                           "clearance false_immobilization", event["id"], override, record.format_interval(event))
        if "cause" not in body:
            objection = find_objection(record, event, supersession_times[event["id"]])
            rule = "clearance false_clear" if body["clear"] else "clearance omitted_blocker"
            record.require(not objection, rule, event["id"], event["zone"], record.format_interval(event),
                           event.get("gateway", "stream"), objection)


def find_objection(record, event, supersession_time):
    message = record.messages[event["id"]]
    expiration = record.expirations.get(event["id"])
    if message["query"]["subject"] != event["zone"]:
        return "the subject is another zone"
    if supersession_time < event["start"]:
        return "the message was superseded"
    if expiration and get_latest_effect_time(expiration) < event["start"]:
        return "the message was expired by request"
    if any("expired" in other["states"].values() and other["end"] < event["start"]
           for other in record.observations[event["id"]]):
        return "an earlier read showed that the retention had ended"
    renewal_times = [get_latest_effect_time(update) for update in record.position_updates[message["site"]]
                     if update["start"] < event["end"]]
    if renewal_times and renewal_times[-1] + POSITION_TTL < event["start"]:
        return f"the position ttl had passed by {event['start'] - renewal_times[-1] - POSITION_TTL:.3f}s"
    versions = record.get_possible_versions(message["site"], event["start"], event["end"])
    if any(not record.may_be_removed_before(name, event["end"]) and not record.may_be_immobilized(name, event["start"], event["end"])
           for name in record.list_lapsed_names(message["site"], event["start"], event["end"])):
        return "a lapsed position had not been reported again"
    objections = [find_position_objection(record, event, positions)
                  for positions in record.position_versions[message["site"]][versions]]
    return objections if all(objections) else None


def find_position_objection(record, event, positions):
    """An answer asserts a confirmation by each robot in the zone that it lists as neither blocking nor immobilized."""
    body = event["body"]
    listed_names = {robot["name"] for robot in body["blocking"] + (body.get("immobilized") or [])}
    for name, zones in positions.items():
        if not zones and name not in listed_names and not record.may_be_removed_before(name, event["end"]):
            return f"{name} has no position"
    names = {name for name, zones in positions.items() if event["zone"] in zones}
    if len(names) != body["total"]:
        return f"total is {body['total']}, but the zone has {len(names)} robots"
    return next(filter(None, (find_robot_objection(record, event, name) for name in names - listed_names)), None)


def find_robot_objection(record, event, name):
    later_reads = [other for other in record.observations[event["id"]] if other["start"] > event["end"]]
    if record.is_removed_before(name, event["start"]):
        return f"{name} is removed"
    if record.get_final_states(event["id"]).get(name) != "delivered":
        return f"{name} never confirmed"
    if any(other["states"].get(name) == "pending" for other in later_reads):
        return f"{name} was pending in a later read"
    if record.is_down_throughout(name, record.messages[event["id"]]["start"], event["end"]):
        return f"{name} was down since before the publish"
    if any(restart["name"] == name and restart["start"] < event["start"] and event["end"] < restart["end"]
           for restart in record.restarts_without_payload[event["id"]]):
        return f"{name} had registered a new start, and its disk lacked the closure"
    if event.get("level") == "applied" and any(name not in other["applied_names"]
                                               for other in record.get_later_peer_reads(event)):
        return f"{name} had not applied the closure in a later read"
    return None
