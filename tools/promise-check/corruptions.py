"""Shows that the checker can fail: each corruption of a real record must add a violation of its rule."""

import multiprocessing
import os

import check_devices
import check_recovery
from checker import check_record
from workloads import LONG_RETENTION

MAX_WORKER_COUNT = 8


def find_event(events, kind, predicate=lambda event: True):
    return next(event for event in events if event["kind"] == kind and predicate(event))


def find_entry(logs, stream="probe-"):
    """Returns a log and the index of a message of `stream` in it. The streams used here do not expire during a run."""
    return next((log, index) for log in logs.values() for index, entry in enumerate(log)
                if f"/{stream}" in entry["sender"] and "sha256" in entry)


def delete_delivery(events, logs):
    log, index = find_entry(logs)
    del log[index]


def repeat_delivery(events, logs):
    log, index = find_entry(logs)
    log.append(log[index])


def modify_payload(events, logs):
    log, index = find_entry(logs)
    log[index] = log[index] | {"sha256": "0" * 64}


def delete_gaps(events, logs):
    for log in logs.values():
        log[:] = [entry for entry in log if not entry.get("gap")]


def revert_receipt(events, logs):
    event = find_event(events, "peers", lambda event: "delivered" in event["states"].values())
    events.append(event | {"start": event["end"] + 1, "end": event["end"] + 2, "is_final": False,
                           "states": dict.fromkeys(event["states"], "pending")})


def complete_early(events, logs):
    find_event(events, "status", lambda event: event["body"]["outcome"] == "pending")["body"]["outcome"] = "complete"


def lose_message(events, logs):
    events.append(find_event(events, "status") | {"kind": "failed_read", "code": 404})


def ignore_precondition(events, logs):
    event = find_event(events, "publish", lambda event: event["code"] == 202 and "if_latest" in event["query"])
    event["query"]["if_latest"] = "another-id"


def duplicate_replay(events, logs):
    find_event(events, "replay", lambda event: not event["is_modified"])["body"]["id"] = "another-id"


def list_clearances(events, cause):
    return [event for event in events if event["kind"] == "clearance"
            and cause in [item.get("cause") for item in [event["body"], *event["body"]["blocking"]]]]


def create_false_clearance(cause):
    def corrupt_clearances(events, logs):
        for event in list_clearances(events, cause):
            event.update(code=200, body={"clear": True, "total": event["body"]["total"], "blocking": []})

    corrupt_clearances.__name__ = f"clear_despite_{cause}"
    return corrupt_clearances


def create_omitted_blocker(cause):
    """Replaces the blockers with `cause` by one outside the fleet, so that the answer stays not clear."""
    def corrupt_clearances(events, logs):
        for event in list_clearances(events, cause):
            for robot in event["body"]["blocking"]:
                if robot["cause"] == cause:
                    robot["name"] = "another-robot"

    corrupt_clearances.__name__ = f"omit_blocker_{cause}"
    return corrupt_clearances


def renew_lapsed_positions(events, logs):
    """Makes each site's first update precede the others by more than the ttl, and the others omit all robots but the moved one."""
    for site in {event["site"] for event in events if event["kind"] == "positions"}:
        first_update = find_event(events, "positions", lambda event: event["site"] == site)
        first_update.update(start=first_update["start"] - 60, end=first_update["end"] - 60)
        for event in events:
            if event["kind"] == "positions" and event["site"] == site and event is not first_update:
                event["names"] = list(event["changes"])


def extend_immobilizations(events, logs):
    for event in events:
        if event["kind"] == "immobilize" and 0 < event["duration"] <= 1:
            event["duration"] /= 10


def ignore_withdrawal(events, logs):
    withdrawal = find_event(events, "immobilize", lambda event: event["duration"] == 0 and event["code"] == 200)
    event = find_event(events, "clearance", lambda event: event["start"] > withdrawal["end"])
    event["body"]["immobilized"] = [{"name": withdrawal["name"]}]


def apply_while_pending(events, logs):
    event = find_event(events, "peers", lambda event: "pending" in event["states"].values())
    event["applied_names"] = list(event["states"])


def withdraw_applied(events, logs):
    event = find_event(events, "peers", lambda event: event["applied_names"])
    events.append(event | {"start": event["end"] + 1, "end": event["end"] + 2, "is_final": False, "applied_names": []})


def drop_applied(events, logs):
    message_ids = {event["body"].get("id") for event in events
                   if event["kind"] == "publish" and event["retention"] == LONG_RETENTION}
    for event in events:
        if event["kind"] == "peers" and event["id"] in message_ids:
            event["applied_names"] = []


def count_delivered_as_applied(events, logs):
    for event in events:
        if event["kind"] == "status" and event["level"] == "applied":
            event["body"]["required"]["applied"] = event["body"]["required"]["delivered"]


def succeed_before_applied(events, logs):
    event = find_event(events, "status", lambda event: event["level"] == "applied" and event["code"] == 409
                       and event["body"]["required"]["pending"] == 0)
    event["code"], event["body"]["outcome"] = 200, "complete"


def create_delayed_probes(stream):
    def delay_probes(events, logs):
        for event in [event for event in events if event["kind"] == "publish" and event["stream"] == stream][::5]:
            event["start"] -= 4

    delay_probes.__name__ = f"delay_{stream}"
    return delay_probes


def find_last_wipe(record):
    """Returns a wipe or rollback that is its device's last fault and is followed by 10 s of probes after the refetch, or None."""
    probes = [message for message in record.messages.values() if message["stream"] == "probe-normal"]
    for name, faults in record.faults.items():
        last = max(faults, key=lambda fault: fault["end"], default=None)
        if last and last["action"] in ("wipe", "rollback") and name in record.setup["local_names"]:
            last_start = max((probe["start"] for probe in probes if name in record.get_final_states(probe["body"]["id"])), default=0)
            site_recovery = max((kill["end"] + check_devices.SITE_RECOVERY_TIME for kill in record.events["site_kill"]), default=0)
            if name not in record.removals and last_start > max(check_devices.compute_refetch_deadline(record, last), site_recovery) + 10:
                return last
    return None


def create_stalled_refetch(wipe):
    def stall_refetch(events, logs):
        """After `wipe`, its device confirms each `normal` probe only in the final read."""
        probe_ids = {event["body"].get("id") for event in events
                     if event["kind"] == "publish" and event["stream"] == "probe-normal" and event["start"] > wipe["end"]}
        for event in events:
            if event["kind"] in ("peers", "peer_event") and event["id"] in probe_ids and not event.get("is_final"):
                event["states"].pop(wipe["name"], None)
                if wipe["name"] in event.get("applied_names", ()):
                    event["applied_names"].remove(wipe["name"])

    return stall_refetch


def deliver_refused_publish(events, logs):
    log, index = find_entry(logs, "overload")
    log.append(log[index] | {"sha256": find_event(events, "refused_publish")["sha256"]})


def accept_refused_publish(events, logs):
    """Reports a 429 for a publish that the ledger has accepted."""
    event = find_event(events, "publish", lambda event: event["stream"] == "overload" and event["body"]["sequence"] == 1)
    message_id = event["body"]["id"]
    events[:] = [other for other in events if other.get("id") != message_id]
    event.update(kind="refused_publish", code=429)


def lose_overload_message(events, logs):
    log, index = find_entry(logs, "overload")
    del log[index]


def refuse_safety_publish(events, logs):
    find_event(events, "refused_publish")["query"]["priority"] = "safety"


def truncate_burst_payload(events, logs):
    log, index = find_entry(logs, "burst")
    log[index] = log[index] | {"size": log[index]["size"] - 1}


def swap_burst_entries(events, logs):
    log, index = find_entry(logs, "burst")
    next_index = next(other for other in range(index + 1, len(log)) if log[other]["sender"] == log[index]["sender"])
    log[index], log[next_index] = log[next_index], log[index]


def report_ready_early(events, logs):
    for event in events:
        if event["kind"] == "health":
            event["body"]["ready"] = True


def refetch_only_local_messages(events, logs):
    """A wiped device gets the messages of other sites a minute late."""
    for event in events:
        if event["kind"] == "socket_entry" and event["disk_index"]:
            event["end"] += 60 * (event["entry"]["sender"].partition("/")[0] != event["name"].partition("-")[0])


def cap_staleness(events, logs):
    """Staleness does not grow beyond 500 ms once the device is ready."""
    for event in events:
        if event["kind"] == "health" and event["body"]["ready"]:
            event["body"]["staleness_ms"] = min(event["body"]["staleness_ms"], 500)


def reset_staleness(events, logs):
    for event in events:
        if event["kind"] == "health":
            event["body"]["staleness_ms"] = 0


def skip_registration(events, logs):
    event = find_event(events, "ready", lambda event: event["previous_incarnation"])
    event["incarnation"] = event["previous_incarnation"]


def list_recovery_reads(events, kind, cause):
    """Returns the reads of `kind` within the intervals in which `cause` kept a gated robot from confirming."""
    intervals = [event for event in events if event["kind"] == "blocked_interval" and event["cause"] == cause]
    return [event for event in events if event["kind"] == kind and any(
        interval["name"] == event["name"] and interval["start"] <= event["start"] and event["end"] <= interval["end"]
        for interval in intervals)]


def create_early_recovery(cause):
    def count_unconfirmed_robot(events, logs):
        for event in list_recovery_reads(events, "gated_clearance", cause):
            event["body"] = {"clear": True, "total": 1, "blocking": []}

    count_unconfirmed_robot.__name__ = f"clear_despite_{cause}"
    return count_unconfirmed_robot


def report_ready_after_rollback(events, logs):
    for event in list_recovery_reads(events, "gated_health", "rollback"):
        event["body"]["ready"] = True


def confirm_before_verdict(events, logs):
    for event in list_recovery_reads(events, "gated_status", "undecoded"):
        event["body"]["targets"]["delivered"] = 1


def block_after_restart(events, logs):
    find_event(events, "recovery_step", lambda event: event["step"] == "confirmation")["is_complete"] = False


def create_ignored_scope(token_name, operation):
    def permit_request(events, logs):
        find_event(events, "token_request", lambda event: (event["token_name"], event["operation"], event["code"])
                   == (token_name, operation, 403))["code"] = 200

    permit_request.__name__ = f"permit_{operation}_to_{token_name}"
    return permit_request


def deny_permitted_request(events, logs):
    find_event(events, "token_request", lambda event: event["code"] == 200)["code"] = 403


def deliver_denied_publish(events, logs):
    log, index = find_entry(logs)
    denial = find_event(events, "token_request", lambda event: event["code"] == 403 and "sha256" in event)
    log.append(log[index] | {"sender": "s00/denied", "sha256": denial["sha256"]})


def accept_revoked_token(events, logs):
    find_event(events, "revoked_token_request", lambda event: event["code"] == 401)["code"] = 200


def use_safety_reserve(events, logs):
    find_event(events, "capacity_publish", lambda event: event["priority"] == "safety" and event["code"] == 202)["priority"] = "normal"


def omit_safety_reserve(events, logs):
    find_event(events, "capacity_publish", lambda event: event["priority"] == "safety" and event["code"] == 202)["code"] = 507


def store_refused_message(events, logs):
    find_event(events, "capacity_retry")["body"]["sequence"] = 2


def list_corruptions(record):
    corruptions = [
        (delete_delivery, "P1 false_receipt"), (modify_payload, "P1 wrong_content"),
        (revert_receipt, "P2 illegal_transition"), (complete_early, "P2 wrong_outcome"),
        (repeat_delivery, "P4 repeated_or_reordered"), (delete_gaps, "P4 missing_gap"), (lose_message, "P6 lost_message"),
        (ignore_precondition, "if_latest false_accept"), (duplicate_replay, "idempotency wrong_replay"),
        (renew_lapsed_positions, "clearance false_clear"),
        (extend_immobilizations, "clearance false_immobilization"), (ignore_withdrawal, "clearance false_immobilization"),
        (apply_while_pending, "applied false_report"), (withdraw_applied, "applied withdrawn"),
        (drop_applied, "applied never_reported"), (count_delivered_as_applied, "applied wrong_count"),
        (succeed_before_applied, "P2 wrong_outcome"),
        (deliver_refused_publish, "overload refused_but_delivered"), (accept_refused_publish, "P4 unexplained_sequence"),
        (lose_overload_message, "P1 false_receipt"), (refuse_safety_publish, "overload safety_refused"),
        (truncate_burst_payload, "P1 wrong_content"), (swap_burst_entries, "P4 repeated_or_reordered"),
        (report_ready_early, "ready missing_message"), (refetch_only_local_messages, "ready missing_message"),
        (cap_staleness, "staleness too_low"), (skip_registration, "ready not_registered"),
        (report_ready_after_rollback, "recovery false_ready"), (confirm_before_verdict, "P1 receipt_before_verdict"),
        (block_after_restart, "recovery timeout"),
        (create_ignored_scope("reader", "publish"), "token wrong_answer"),
        (create_ignored_scope("locator", "move_in_other_site"), "token wrong_answer"),
        (deny_permitted_request, "token wrong_answer"), (deliver_denied_publish, "token denied_but_delivered"),
        (accept_revoked_token, "token accepted_after_revocation"),
        (use_safety_reserve, "capacity wrong_limit"), (omit_safety_reserve, "capacity wrong_limit"),
        (store_refused_message, "capacity refusal_had_an_effect"),
    ]
    corruptions += [(create_early_recovery(cause), "recovery false_clear") for cause in check_recovery.CAUSES]
    if record.coverage["health reads during a site kill"]:
        corruptions.append((reset_staleness, "staleness without_ledger"))
    corruptions += [(create_false_clearance(cause), "clearance false_clear")
                    for cause in ("superseded", "pending", "unknown_position", "not_targeted")]
    omitted_causes = ["pending", "not_applied"] + ["restarted"] * bool(record.setup["local_faults"])
    corruptions += [(create_omitted_blocker(cause), "clearance omitted_blocker") for cause in omitted_causes]
    if record.setup["local_faults"] != "overlapping":
        corruptions += [(create_delayed_probes(stream), "P5 healthy_delay") for stream in ("probe-normal", "probe-closure")]
        if wipe := find_last_wipe(record):
            corruptions.append((create_stalled_refetch(wipe), "P5 healthy_delay"))
    return corruptions


def check_corruptions(events, logs, lost_machines, original_record):
    """Applies each corruption in a forked process, which has its own copy of the record."""
    def detect_corruption(corrupt_record, rule):
        corrupt_record(events, logs)
        violations = check_record(events, logs, lost_machines).violations
        raise SystemExit(len(violations.get(rule, ())) <= len(original_record.violations.get(rule, ())))

    corruptions = list_corruptions(original_record)
    worker_count = min(len(os.sched_getaffinity(0)), MAX_WORKER_COUNT)
    results = []
    for index in range(0, len(corruptions), worker_count):
        batch = corruptions[index:index + worker_count]
        processes = [multiprocessing.get_context("fork").Process(target=detect_corruption, args=item) for item in batch]
        for process in processes:
            process.start()
        for process, (corrupt_record, rule) in zip(processes, batch):
            process.join()
            results.append(process.exitcode == 0)
            print(f"{'detected' if results[-1] else 'MISSED'}: {corrupt_record.__name__} ({rule})", flush=True)
    return all(results)
