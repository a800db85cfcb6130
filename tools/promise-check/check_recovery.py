"""Checks of the gated robots: no receipt, clearance or `ready` while a robot cannot have confirmed since its start."""

from model import group_events
from recovery_workload import is_counted_as_confirmed

CAUSES = ("undecoded", "rollback", "unwritable_disk", "damaged_payload")


def check_blocked_intervals(record):
    reads = {kind: group_events(record.events[kind], "name") for kind in ("gated_clearance", "gated_status", "gated_health")}
    for interval in record.events["blocked_interval"]:
        name, cause = interval["name"], interval["cause"]

        def list_reads(kind, start):
            return [event for event in reads[kind][name] if start <= event["start"] and event["end"] <= interval["end"]]

        record.coverage[f"recovery {cause}: intervals"] += 1
        for event in list_reads("gated_clearance", interval["start"]) if interval["blocks_zone"] else []:
            record.coverage[f"recovery {cause}: clearance reads"] += "cause" not in event["body"]
            record.require(not is_counted_as_confirmed(event["body"], name), "recovery false_clear", interval["id"], cause,
                           record.format_interval(event), event["gateway"], event["body"])
        for event in list_reads("gated_status", interval["start"]):
            rule = "P2 illegal_transition" if interval["has_receipt"] else "P1 receipt_before_verdict"
            record.require(event["body"]["targets"]["delivered"] == interval["has_receipt"], rule, interval["id"], cause,
                           record.format_interval(event), event["body"])
        for event in list_reads("gated_health", interval["unready_since"]) if interval["unready_since"] else []:
            record.coverage[f"recovery {cause}: health reads"] += 1
            record.require(not event["body"]["ready"], "recovery false_ready", cause, record.format_interval(event), event["body"])


def check_timeouts(record):
    """A robot registers each start, becomes ready and confirms again, also a closure that it has committed and deleted."""
    for event in record.events["recovery_step"]:
        record.coverage[f"recovery {event['action']}: registrations"] += event["step"] == "registration"
        coverage_name = "recovery step maximum (ms)"
        record.coverage[coverage_name] = max(record.coverage[coverage_name], round((event["end"] - event["start"]) * 1000))
        record.require(event["is_complete"], "recovery timeout", event["name"], event["action"], event["step"],
                       record.format_interval(event))
