"""Checks of `ready` and staleness: what a device claims against what it holds."""

import math

from model import group_events

# `staleness_ms` is rounded, and a signal takes effect shortly after its recorded time.
ROUNDING_MARGIN = 0.002
SIGNAL_MARGIN = 0.1


def list_safety_messages(record, name):
    """Returns (time, ID) of the device's `safety` messages. The time is one by which its site had the message."""
    site = record.members[name]["site"]
    messages = []
    for message_id, message in record.messages.items():
        if message["query"]["priority"] == "safety" and name in record.get_final_states(message_id):
            # These messages have targets in one site only, so any receipt shows that they reached it.
            receipt_times = [event["end"] for event in record.observations[message_id]
                             if "delivered" in event["states"].values()]
            messages.append((message["end"] if message["site"] == site else min(receipt_times, default=math.inf),
                             message_id))
    return messages


def get_current_time(health):
    """Returns a lower bound of the time at which the device claims to have been current."""
    return health["start"] - health["body"]["staleness_ms"] / 1000 - ROUNDING_MARGIN


def check_health_reads(record):
    """Each message that the application lacks, although the health vouches for it, must be an uncommitted entry."""
    handling_times = {}
    for event in record.events["socket_entry"]:
        entry, key = event["entry"], (event["name"], event["disk_index"], event["entry"]["id"])
        record.require(key not in handling_times, "P4 repeated_or_reordered", *key)
        record.require(entry["sha256"] == record.messages.get(entry["id"], {}).get("sha256"), "P1 wrong_content", *key)
        handling_times[key] = event["end"]
    for name, health_reads in group_events(record.events["health"], "name").items():
        messages = list_safety_messages(record, name)
        for health in health_reads:
            body = health["body"]
            record.coverage["health ready" if body["ready"] else "health not ready"] += 1
            cutoffs = {"staleness too_low": get_current_time(health)}
            if body["ready"]:
                cutoffs["ready missing_message"] = health["process_start"]
            for rule, cutoff in cutoffs.items():
                missing_ids = [message_id for instant, message_id in messages if instant < cutoff
                               and handling_times.get((name, health["disk_index"], message_id), math.inf) > health["end"]]
                record.require(len(missing_ids) <= body["uncommitted_count"], rule, record.format_interval(health), body,
                               "lacks", len(missing_ids), missing_ids[:3])
        record.coverage["safety messages of other sites to socket devices"] += sum(
            record.messages[message_id]["site"] != record.members[name]["site"] for _, message_id in messages)


def check_site_outages(record):
    """No device becomes current while every gateway of its site is down."""
    for kill in record.events["site_kill"]:
        for health in record.events["health"]:
            if health["body"]["site"] == kill["site"] and kill["start"] < health["end"] < kill["restart_time"]:
                record.coverage["health reads during a site kill"] += health["start"] - ROUNDING_MARGIN >= kill["killed_time"] + SIGNAL_MARGIN
                record.require(get_current_time(health) < kill["killed_time"] + SIGNAL_MARGIN, "staleness without_ledger",
                               record.format_interval(health), health["body"])


def check_registrations(record):
    """A device is ready only after its ledger has its new incarnation. A failed read gives incarnation 0."""
    for event in record.events["ready"]:
        record.coverage["socket device restarts"] += 1
        coverage_name = "start to ready maximum (ms)"
        record.coverage[coverage_name] = max(record.coverage[coverage_name], round((event["end"] - event["start"]) * 1000))
        record.require(not 0 < event["incarnation"] <= event["previous_incarnation"], "ready not_registered", event)
