"""Shows that the checker can fail: each corruption of a real record must add a violation of its rule."""

import json

from checker import check_record


def find_event(events, kind, predicate=lambda event: True):
    return next(event for event in events if event["kind"] == kind and predicate(event))


def find_probe_entry(logs):
    """Returns a log and the index of a probe message in it. Probes do not expire during a run."""
    return next((log, index) for log in logs.values() for index, entry in enumerate(log)
                if "/probe-" in entry["sender"] and "sha256" in entry)


def delete_delivery(events, logs):
    log, index = find_probe_entry(logs)
    del log[index]


def repeat_delivery(events, logs):
    log, index = find_probe_entry(logs)
    log.append(log[index])


def modify_payload(events, logs):
    log, index = find_probe_entry(logs)
    log[index]["sha256"] = "0" * 64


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
    event = find_event(events, "publish", lambda event: event["code"] == 202 and "subject" in event["query"])
    event["query"]["if_latest"] = "another-id"


def duplicate_replay(events, logs):
    find_event(events, "replay", lambda event: not event["is_modified"])["body"]["id"] = "another-id"


def create_false_clearance(cause):
    def corrupt_clearances(events, logs):
        for event in events:
            body = event.get("body", {})
            if event["kind"] == "clearance" and cause in [item.get("cause") for item in [body, *body["blocking"]]]:
                event.update(code=200, body={"clear": True, "total": body["total"], "blocking": []})

    corrupt_clearances.__name__ = f"clear_despite_{cause}"
    return corrupt_clearances


CORRUPTIONS = [
    (delete_delivery, "P1 false_receipt"), (modify_payload, "P1 wrong_content"),
    (revert_receipt, "P2 illegal_transition"), (complete_early, "P2 wrong_outcome"),
    (repeat_delivery, "P4 repeated_or_reordered"), (delete_gaps, "P4 missing_gap"), (lose_message, "P6 lost_message"),
    (ignore_precondition, "if_latest false_accept"), (duplicate_replay, "idempotency wrong_replay"),
    *((create_false_clearance(cause), "clearance false_clear") for cause in ("superseded", "pending", "unknown_position")),
]


def check_corruptions(events, logs, lost_machines, original_record):
    serialized_record = json.dumps([events, logs])
    results = []
    for corrupt_record, rule in CORRUPTIONS:
        corrupted_events, corrupted_logs = json.loads(serialized_record)
        corrupt_record(corrupted_events, corrupted_logs)
        violations = check_record(corrupted_events, corrupted_logs, lost_machines).violations
        results.append(len(violations.get(rule, ())) > len(original_record.violations.get(rule, ())))
        print(f"{'detected' if results[-1] else 'MISSED'}: {corrupt_record.__name__} ({rule})")
    return all(results)
