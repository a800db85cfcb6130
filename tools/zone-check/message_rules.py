"""The promises P1, P2, P4 and P6. Each rule yields (is_kept, evidence) for each case that it can decide."""

import collections
import math

from history import History
from zone_rules import Cases


def split_id(message_id):
    """Returns the sender, and the (epoch, sequence) that orders its messages."""
    sender, epoch, sequence = message_id.rsplit("~", 2)
    return sender, (int(epoch, 36), int(sequence))


def list_peer_states(history):
    return [(answer, peer) for answer in history.events["peers"] for peer in answer["body"].get("peers", [])]


def index_handoff_times(history):
    """Returns when each application first got each accepted message with the published content."""
    return {(event["robot"], event["entry"]["id"]): event["time"] for event in reversed(history.events["entry"])
            if event["sha256"] == history.accepted.get(event["entry"]["id"], {}).get("sha256")}


def check_p1_id_names_one_content(history):
    """No ID is used for two payloads, also across a loss of history."""
    digests = {}
    for event in history.events["publish"] + history.events["entry"]:
        message = event.get("entry") or event["body"]
        if "id" in message and not message.get("gap"):
            yield digests.setdefault(message["id"], event["sha256"]) == event["sha256"], event


def check_p1_receipt_is_true(history):
    """The application gets each delivered message, and got an applied one before that was reported."""
    handoff_times = index_handoff_times(history)
    for answer, peer in list_peer_states(history):
        if peer["applied"] or peer["state"] == "delivered" and not history.find_loss(history.accepted[answer["id"]]):
            deadline = answer["received"] if peer["applied"] else math.inf
            yield handoff_times.get((peer["name"], answer["id"]), math.inf) < deadline, {"id": answer["id"], "peer": peer}


def check_p1_applied_is_stated(history: History) -> Cases:
    """A message that an application has skipped, or omitted from its commits, is never applied."""
    unhandled = {(event["robot"], event["entry"]["id"]) for event in history.events["entry"] if event["statement"] != "handled"}
    for answer, peer in list_peer_states(history):
        if (peer["name"], answer["id"]) in unhandled:
            yield not peer["applied"], {"id": answer["id"], "peer": peer}


def check_p1_no_receipt_while_unreachable(history):
    """A robot that has been unreachable since before a publish is pending."""
    for period in history.events["unreachable"]:
        for answer in history.events["peers"]:
            if period["start"] < history.accepted[answer["id"]]["sent"] and answer["received"] < period["time"]:
                for peer in answer["body"].get("peers", []):
                    if peer["name"] == period["node"]:
                        yield peer["state"] == "pending", {"id": answer["id"], "peer": peer}


def check_p2_states_are_final(history):
    """The only transitions are out of pending. The reads of one message never overlap."""
    states = {}
    for answer, peer in list_peer_states(history):
        key = answer["id"], peer["name"]
        if key in states:
            yield peer["state"] == states[key], {"id": answer["id"], "peer": peer, "time": answer["time"]}
        elif peer["state"] != "pending" and not history.find_loss(answer):
            states[key] = peer["state"]


def check_p2_counts(history):
    """The targets are frozen, each has a state, and `complete` means that all are delivered and each site has answered."""
    for answer in history.events["status"]:
        if answer["status"] == 200:
            counts, total = answer["body"]["targets"], history.accepted[answer["id"]]["body"]["targets"]["total"]
            yield (counts["delivered"] + counts["pending"] + counts["refused"] == counts["total"] == total
                   and (answer["body"]["outcome"] == "complete") == (counts["delivered"] == total and "unverified_sites" not in answer["body"])), answer


def check_p4_once_in_order(history):
    """From its cursor on, an application gets intact messages once, and in the order of their publish calls."""
    publishes = {event["sha256"]: event for event in history.events["publish"]}
    omitted = {(event["robot"], *split_id(event["entry"]["id"])) for event in history.events["entry"] if event["statement"] == "omitted"}
    serials, issue_times = ({robot: {} for robot in history.robots} for _ in range(2))
    for event in sorted(history.events["entry"] + history.events["resume"], key=lambda event: event["time"]):
        robot = event["robot"]
        if event["kind"] == "resume":
            serials[robot], issue_times[robot] = dict(sorted(map(split_id, event["ids"]))), {}
            continue
        entry, publish = event["entry"], publishes.get(event["sha256"])
        sender, (epoch, sequence) = split_id(entry["id"])
        if entry.get("reason") == "passed":  # It lies before the cursor's position, and covers what the cursor does not state.
            sequences = range(entry["first_sequence"], sequence + 1)
            yield (any(loss["start"] < event["time"] for loss in history.events["history_loss"])
                   or all((robot, sender, (epoch, number)) in omitted for number in sequences)), event
            continue
        is_kept = (epoch, entry.get("first_sequence", sequence)) > serials[robot].get(sender, (0, 0))
        serials[robot][sender] = epoch, sequence
        if not entry.get("gap"):
            is_kept &= event["sha256"] == history.accepted.get(entry["id"], entry)["sha256"]
        if publish and not history.overlaps_loss(publish):
            is_kept &= publish["body"].get("id") == entry["id"] and publish["sent"] > issue_times[robot].get(entry["sender"], 0)
            issue_times[robot][entry["sender"]] = publish["sent"]
        yield is_kept, event


def check_p6_accepted_is_saved(history):
    """After the faults, each accepted message outside a loss of history is complete, and every robot has had it.

    A robot that omits a message from its commits may lose its receipt.
    """
    omitting_robots = collections.defaultdict(set)
    for event in history.events["entry"]:
        if event["statement"] == "omitted":
            omitting_robots[event["entry"]["id"]].add(event["robot"])
    unconfirmed_robots = {answer["id"]: {peer["name"] for peer in answer["body"].get("peers", []) if peer["state"] != "delivered"}
                          for answer in history.events["peers"] if answer["sent"] > history.settled_at}
    handoff_times = index_handoff_times(history)
    statuses = {answer["id"]: answer["body"] for answer in history.events["status"] if answer["sent"] > history.settled_at}
    for message_id, publish in history.accepted.items():
        if not history.find_loss(publish):
            missing = [name for name, robot in history.robots.items() if robot["time"] < publish["sent"] and (name, message_id) not in handoff_times]
            status = statuses.get(message_id, {})
            unconfirmed = unconfirmed_robots.get(message_id, set())
            is_excused = bool(status and unconfirmed) and unconfirmed <= omitting_robots[message_id]
            yield (status.get("outcome") == "complete" or is_excused) and not missing, {"id": message_id, "missing": missing, "status": status}


RULES = [check_p1_id_names_one_content, check_p1_receipt_is_true, check_p1_applied_is_stated, check_p1_no_receipt_while_unreachable,
         check_p2_states_are_final, check_p2_counts, check_p4_once_in_order, check_p6_accepted_is_saved]
