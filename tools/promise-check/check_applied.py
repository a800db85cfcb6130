"""Checks of `applied`: it is true, it is never withdrawn, and it arrives."""

import math

from workloads import LONG_RETENTION


def check_applied_peers(record):
    logged_ids = {name: {entry.get("id") for entry in entries} for name, entries in record.logs.items()}
    for message_id, observations in record.observations.items():
        message = record.messages[message_id]
        applied_times = {}
        for event in sorted((event for event in observations if event["kind"] == "peers"), key=lambda event: event["end"]):
            applied_names = set(event["applied_names"])
            for name in applied_times.keys() - applied_names:
                record.require(event["start"] < applied_times[name], "applied withdrawn", message_id, name,
                               record.format_interval(event))
            for name in applied_names - applied_times.keys():
                applied_times[name] = event["end"]
                # After an expiry, the device may still hold the message and apply it.
                is_true = (event["states"][name] in ("delivered", "expired", "removed")
                           and (name not in logged_ids or message_id in logged_ids[name])
                           and not record.is_down_throughout(name, message["start"], event["end"]))
                record.require(is_true, "applied false_report", message_id, name, event["states"][name])
        record.coverage["peers seen as applied"] += len(applied_times)
        if message["retention"] == LONG_RETENTION and message_id not in record.expirations:
            for name, state in record.get_final_states(message_id).items():
                if state == "delivered" and name not in applied_times:
                    record.require(name in record.lost_names or record.may_be_removed_before(name, math.inf),
                                   "applied never_reported", message_id, name, record.format_interval(message))


def check_applied_counts(record):
    """A status counts no more required peers as applied than a later read of the peers shows."""
    for event in record.events["status"]:
        if event["level"] == "applied":
            record.coverage[f"status at level applied {event['code']}"] += 1
            for later in record.get_later_peer_reads(event):
                applied_count = len(set(later["applied_names"]).intersection(later["required_names"]))
                record.require(event["body"]["required"].get("applied", 0) <= applied_count, "applied wrong_count",
                               event["body"], record.format_interval(event))
