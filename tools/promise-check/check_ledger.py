"""Checks of what the gateways answered: promises P2 and P6, order, idempotency and `if_latest`."""

import math
from collections import Counter

from api_client import RETRYABLE_CODES
from model import group_events

MAX_REGISTRATION_TIME = 10.0
DEFINITE_CODES = {"expire": (200,), "remove": (200,), "positions": (200,), "positions_without_ticket": (428,),
                  "publish": (202, 412), "immobilize": (200,), "revoke": (200, 202, 204)}


def may_have_started_or_moved(record, request):
    """Returns whether the ledger may have registered a start or a move of the robot during the request."""
    name = request["name"]
    restarts = [fault for fault in record.faults[name] if fault["action"] not in ("pause", "backup")]
    restarts += [kill for kill in record.events["site_kill"] if kill["site"] == record.members[name]["site"]]
    return (any(fault["start"] < request["end"] and request["start"] < fault["end"] + MAX_REGISTRATION_TIME
                for fault in restarts)
            or any(name in update["changes"] and update["start"] < request["end"] and request["start"] < update["end"] + 1
                   for update in record.events["positions"]))


def check_status_codes(record):
    for kind, expected_codes in DEFINITE_CODES.items():
        for event in record.events[kind]:
            record.coverage[f"{kind} {event['code']}"] += 1
            record.coverage["changes retried through another gateway"] += event["attempt_count"] > 1
            if kind == "immobilize" and record.may_be_removed_before(event["name"], event["end"]):
                continue
            if kind == "immobilize" and event["code"] == 412 and may_have_started_or_moved(record, event):
                continue
            record.require(event["code"] in expected_codes, "api unexpected_code", kind, event["code"], event["body"],
                           record.format_interval(event))
    for event in record.events["failed_read"]:
        record.coverage[f"failed read {event['code']}"] += 1
        record.require(event["code"] in RETRYABLE_CODES, "P6 lost_message", event["id"], event["gateway"], event["body"])
    for message_id in record.messages:
        record.require(message_id in record.final_peers, "P6 lost_message", message_id, "has no final status")


def check_publishes(record):
    accepted = [event for event in record.events["publish"] if event["code"] == 202]
    record.require(len(accepted) == len(record.messages), "P6 reused_id", "two publishes returned the same ID")
    for sender, messages in record.messages_by_sender.items():
        latest_start = -math.inf
        for expected_sequence, message in enumerate(messages, 1):
            body = message["body"]
            record.require(body["sequence"] == expected_sequence, "P4 unexplained_sequence", sender, body["sequence"])
            record.require(message["end"] > latest_start, "P4 issued_order", body["id"])
            record.require(body["sha256"] == message["sha256"], "P6 wrong_digest", body["id"])
            latest_start = max(latest_start, message["start"])
    for replay in record.events["replay"]:
        record.coverage[f"replay {replay['code']}"] += 1
        if replay["is_modified"]:
            is_correct = replay["code"] == 422
        else:
            is_correct = replay["body"].get("id") == replay["id"] and replay["body"].get("replayed")
        record.require(is_correct, "idempotency wrong_replay", replay["id"], replay["code"], replay["body"])


def check_preconditions(record):
    """Accepted closures form one chain per subject, and a 412 has a competitor that explains it."""
    successors = {}
    for sender, messages in record.messages_by_sender.items():
        latest_ids = {}
        for message in messages:
            if "if_latest" in message["query"]:
                subject = message["query"]["subject"]
                latest_id = latest_ids.get(subject, "none")
                record.require(message["query"]["if_latest"] == latest_id, "if_latest false_accept", message["body"]["id"])
                successors[sender, subject, latest_id] = message
                latest_ids[subject] = message["body"]["id"]
    for event in record.events["publish"]:
        if event["code"] == 412:
            query = event["query"]
            successor = successors.get((query["sender"], query.get("subject"), query.get("if_latest")))
            record.require(successor and successor["start"] < event["end"], "if_latest false_reject", query)


def check_targets(record):
    for message_id, final in record.final_peers.items():
        message, targets = record.messages[message_id], set(final["states"])
        selected = {name for name, member in record.members.items()
                    if member["site"] in message["sites"] and member["class"] in message["classes"]
                    and name != message["excluded_name"]}
        removed = {name for name in selected if record.may_be_removed_before(name, message["end"])}
        # Rosters of other sites are gossiped, so only the sender's own site must exclude a removed member.
        excluded = {name for name in removed if record.is_removed_before(name, message["start"])
                    and record.members[name]["site"] == message["site"]}
        record.require(selected - removed <= targets <= selected - excluded, "P2 wrong_targets", message_id,
                       selected ^ targets)
        candidates = [targets]
        if zone := message["query"].get("subject"):
            versions = record.get_possible_positions(message["site"], message["start"], message["end"])
            candidates = [{name for name in targets if zone in positions.get(name, record.members[name]["zones"])}
                          for positions in versions]
        record.require(set(final["required_names"]) in candidates, "P2 wrong_required", message_id)


def check_transitions(record):
    """Each peer has one terminal state, and no read that starts after it was seen reports `pending`."""
    for message_id, observations in record.observations.items():
        terminal_states = {}
        final_states = record.get_final_states(message_id)
        for event in sorted(observations, key=lambda event: event["end"]):
            record.coverage["peer states observed"] += len(event["states"])
            if event["kind"] == "peers" and final_states:
                record.require(event["states"].keys() == final_states.keys(), "P2 changed_targets", message_id)
            for name, state in event["states"].items():
                if name in terminal_states:
                    first_state, first_event = terminal_states[name]
                    if state != first_state and (state != "pending" or event["start"] > first_event["end"]):
                        record.require(False, "P2 illegal_transition", message_id, name, first_state,
                                       record.format_interval(first_event), state, record.format_interval(event))
                elif state != "pending":
                    terminal_states[name] = state, event
                    check_terminal_state(record, message_id, name, state, event["end"])
        for name, state in final_states.items():
            record.coverage[f"final state {state}"] += 1
            record.require(state != "pending" or name not in record.logs, "P2 pending_after_drain", message_id, name)


def check_terminal_state(record, message_id, name, state, instant):
    message = record.messages[message_id]
    is_unusable = message["query"].get("min_format", 1) > record.members[name]["capabilities"]["max_format"]
    if state == "delivered":
        record.require(not is_unusable, "P1 unusable_format", message_id, name)
        record.require(not record.is_down_throughout(name, message["start"], instant), "P1 receipt_while_down",
                       message_id, name)
    elif state == "expired":
        record.require(record.get_earliest_expiry(message_id) <= instant, "P2 early_expiry", message_id, name,
                       f"by {record.get_earliest_expiry(message_id) - instant:.3f}s")
    else:
        is_justified = {"version": is_unusable, "removed": record.may_be_removed_before(name, instant)}.get(state)
        record.require(is_justified, "P2 unjustified_refusal", message_id, name, state)


def compute_threshold_count(threshold, total):
    if threshold.endswith("%"):
        return -(-int(threshold[:-1]) * total // 100)
    return total if threshold == "all" else int(threshold)


def check_statuses(record):
    for message_id, statuses in group_events(record.events["status"], "id").items():
        message = record.messages[message_id]
        statuses = statuses + [message]
        for event in statuses:
            record.coverage["statuses"] += 1
            check_status(record, message, event)
        counted_events = [(event, event["body"]["targets"]) for event in statuses]
        for event in record.observations[message_id]:
            if event["kind"] == "peers":
                counts = Counter(event["states"].values())
                refused_count = counts.total() - counts["delivered"] - counts["pending"]
                counted_events.append((event, {"delivered": counts["delivered"], "refused": refused_count}))
        for earlier, earlier_counts in counted_events:
            for later, later_counts in counted_events:
                if earlier["end"] < later["start"]:
                    record.require(all(earlier_counts[key] <= later_counts[key] for key in ("delivered", "refused")),
                                   "P2 counts_decreased", message_id, earlier_counts, later_counts,
                                   record.format_interval(later))


def check_status(record, message, event):
    body, required = event["body"], event["body"]["required"]
    for counts in (body["targets"], required):
        record.require(counts["total"] == counts["delivered"] + counts["pending"] + counts["refused"],
                       "P2 wrong_counts", body)
    if final := record.final_peers.get(body["id"]):
        delivered_count = sum(final["states"].get(name) == "delivered" for name in final["required_names"])
        record.require(required["total"] == len(final["required_names"]) and required["delivered"] <= delivered_count,
                       "P2 wrong_counts", body)
    threshold_count = compute_threshold_count(message["query"].get("threshold", "all"), required["total"])
    outcome = "pending"
    if required.get(event.get("level") or "delivered", 0) >= threshold_count:
        outcome = "complete"
    elif required["total"] - required["refused"] < threshold_count:
        outcome = "failed"
    if body.get("unverified_sites"):
        record.coverage["statuses with an unverified site"] += 1
        has_expired = body.get("expired") and record.get_earliest_expiry(body["id"]) <= event["end"]
        # A count needs only the receipts of verified sites.
        level = event.get("level") or "delivered"
        verified_count = sum(counts["required"].get(level, 0) for site, counts in body["sites"].items()
                             if site not in body["unverified_sites"])
        if verified_count >= threshold_count and message["query"].get("threshold", "all").isdigit():
            record.require(has_expired or not final or event["start"] < final["start"], "P2 pending_after_drain", body)
        elif has_expired:
            outcome = "failed"
        else:
            outcome = "pending" if outcome == "complete" else outcome
            record.require(not final or event["start"] < final["start"], "P2 pending_after_drain", body)
    record.require((body["threshold_count"], body["outcome"]) == (threshold_count, outcome), "P2 wrong_outcome", body)
    if event["kind"] == "status":
        expected_code = 409 if event["has_wait"] and outcome != "complete" else 200
        record.require(event["code"] == expected_code, "api unexpected_code", event["code"], body)
        record.require(body["sha256"] == message["sha256"], "P6 wrong_digest", body["id"])
