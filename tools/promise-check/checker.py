"""Runs every check on a record and prints the verdict."""

import check_applied
import check_capacity
import check_clearance
import check_devices
import check_ledger
import check_overload
import check_readiness
import check_recovery
import check_tokens
from model import Record

EXAMPLE_COUNT = 5
REQUIRED_COVERAGE = ("publish 202", "final state delivered", "messages in application logs", "clearance clear",
                     "clearance clear at level applied", "clearance with an immobilized robot", "publish 429",
                     "wide burst messages", "health ready", "health not ready", "socket device restarts",
                     *(f"recovery {cause}: clearance reads" for cause in check_recovery.CAUSES),
                     "recovery rollback: health reads", "token requests permitted", "token requests denied",
                     "revoked token refused", "capacity 507")


def check_record(events, logs, lost_machines):
    record = Record(events, logs, lost_machines)
    record.require(record.events["end"], "record incomplete", "the history has no end event")
    if record.violations:
        return record
    for check in (check_ledger.check_status_codes, check_ledger.check_publishes, check_ledger.check_preconditions,
                  check_ledger.check_targets, check_ledger.check_transitions, check_ledger.check_statuses,
                  check_devices.check_application_logs, check_devices.check_socket_queues,
                  check_devices.check_isolation, check_devices.measure_load, check_devices.measure_recorder_lag,
                  check_clearance.check_clearances,
                  check_applied.check_applied_peers, check_applied.check_applied_counts,
                  check_overload.check_refused_publishes, check_overload.measure_bursts,
                  check_readiness.check_health_reads, check_readiness.check_site_outages,
                  check_readiness.check_registrations, check_recovery.check_blocked_intervals,
                  check_recovery.check_timeouts, check_tokens.check_scopes, check_tokens.check_denied_publishes,
                  check_tokens.check_revocations, check_capacity.check_sender_limits, check_capacity.check_refusals,
                  find_lost_leaders):
        check(record)
    for event in record.events["error"]:
        record.require(False, "record error", event["detail"])
    for name in REQUIRED_COVERAGE:
        record.require(record.coverage[name], "record no_coverage", name)
    for fault in record.events["fault"]:
        role = "leader" if fault.get("is_leader") else record.members[fault["name"]]["class"]
        record.coverage[f"fault {fault['action']} {role}"] += 1
    record.coverage["fault site kill"] = len(record.events["site_kill"])
    record.coverage["restarted robots paused without their closure"] = len(record.events["restart_without_payload"])
    return record


def find_lost_leaders(record):
    """Adds to the coverage each ledger whose leader was on a lost machine when that machine last answered."""
    answer_times = [event["end"] for event in record.messages.values() if event["gateway"] in record.lost_names]
    loss_time = max(answer_times, default=0)
    leaders = {event["site"]: event["name"] for event in record.events["leader"] if event["end"] < loss_time}
    for site, name in leaders.items():
        if name in record.lost_names:
            record.coverage[f"leader of {site} lost with its machine, at second"] = round(loss_time - record.setup["start"])


def print_verdict(record):
    for name, count in sorted(record.coverage.items()):
        print(f"{count:9}  {name}")
    for rule, details in sorted(record.violations.items()):
        print(f"VIOLATION {rule}: {len(details)}")
        for detail in details[:EXAMPLE_COUNT]:
            print(f"    {detail}")
    print(f"violations={sum(map(len, record.violations.values()))}")
