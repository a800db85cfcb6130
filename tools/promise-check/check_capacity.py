"""Checks of HTTP 507: the limits of docs/reference/configuration.md hold, `safety` keeps its reserve, and a refusal has no effect."""

from capacity_workload import MAX_SENDER_COUNT

SAFETY_RESERVE_COUNT = MAX_SENDER_COUNT * 10 // 100


def check_sender_limits(record):
    """The other workloads have created an unknown but small number of senders, so only the reserve is exact."""
    events = record.events["capacity_publish"] + record.events["capacity_retry"]
    for event in events:
        record.coverage[f"capacity {event['code']}"] += 1
        record.require(event["code"] in (202, 507), "api unexpected_code", event)
    accepted = [event for event in events if event["code"] == 202]
    safety_count = sum(event["priority"] == "safety" for event in accepted)
    record.require(safety_count == SAFETY_RESERVE_COUNT and MAX_SENDER_COUNT - 100 < len(accepted) <= MAX_SENDER_COUNT,
                   "capacity wrong_limit", len(accepted), "senders were accepted, and", safety_count, "from the reserve")
    for priority in ("normal", "safety"):
        refusals = [event for event in events if event["code"] == 507 and event["priority"] == priority]
        first_refusal_time = min((event["end"] for event in refusals), default=0)
        record.require(all(event["start"] < first_refusal_time for event in accepted if event["priority"] == priority),
                       "capacity wrong_limit", "a new sender was accepted after a refusal of priority", priority)


def check_refusals(record):
    """A refused publish uses neither a sequence nor its key, and a sender that exists can still publish."""
    for kind, expected_sequence in (("capacity_retry", 1), ("capacity_existing_sender", 2)):
        for event in record.events[kind]:
            body = event["body"]
            record.require((event["code"], body["sequence"]) == (202, expected_sequence) and not body["replayed"],
                           "capacity refusal_had_an_effect", event)
