"""Checks of what the devices received, and when: promises P1, P3, P4 and P5."""

import math
from collections import Counter, defaultdict

from model import group_events

MAX_ADDED_DELAY = 2.0
MESSAGE_HEADER_BYTES = 128
PAYLOAD_SHARE = 0.8  # The part of an advertised rate that packet headers, control frames and retransmissions leave.
RECOVERY_TIME = 2.0
SITE_RECOVERY_TIME = 10.0


def check_application_logs(record):
    for name in record.members:
        record.require(name in record.logs or name in record.lost_names, "record missing_summary", name)
    for name, entries in record.logs.items():
        entries_by_sender = group_events(entries, "sender")
        for sender, messages in record.messages_by_sender.items():
            check_sender_entries(record, name, messages, entries_by_sender[sender])


def check_sender_entries(record, name, messages, entries):
    message_ids = {message["body"]["sequence"]: message["body"]["id"] for message in messages}
    received_sequences, gap_sequences = set(), set()
    last_sequence = 0
    for entry in entries:
        first_sequence = entry.get("first_sequence") or entry["sequence"]
        record.require(first_sequence > last_sequence, "P4 repeated_or_reordered", name, entry, "after", last_sequence)
        last_sequence = entry.get("last_sequence") or entry["sequence"]
        if entry.get("gap"):
            record.coverage[f"gap notices {entry['reason']}"] += 1
            sequences = {sequence for sequence in range(first_sequence, last_sequence + 1) if sequence in message_ids}
            gap_sequences |= sequences
            record.require(any(name in record.get_final_states(message_ids[sequence]) for sequence in sequences),
                           "P4 gap_without_target", name, entry)
            continue
        record.coverage["messages in application logs"] += 1
        received_sequences.add(last_sequence)
        message = record.messages.get(entry["id"])
        record.require(message, "P4 unknown_message", name, entry)
        if message:
            record.require((entry["size"], entry["sha256"]) == (message["size"], message["sha256"]),
                           "P1 wrong_content", name, entry)
            record.require(record.get_final_states(entry["id"]).get(name) not in (None, "version"),
                           "P4 not_a_target", name, entry)
    for sequence, message_id in message_ids.items():
        if sequence not in received_sequences and name in record.get_final_states(message_id):
            check_absent_message(record, name, message_id, sequence in gap_sequences)


def check_absent_message(record, name, message_id, has_gap):
    state = record.get_final_states(message_id)[name]
    has_lost_disk = record.has_lost_disk_after(name, record.messages[message_id]["start"])
    may_have_expired = record.get_earliest_expiry(message_id) < record.events["end"][0]["end"]
    is_removed = name in record.removals
    if state == "delivered":
        record.require(has_lost_disk and (may_have_expired or is_removed), "P1 false_receipt", message_id, name)
    record.require(has_gap or is_removed or state == "pending", "P4 missing_gap", message_id, name, state)


def check_socket_queues(record):
    """A weak check of P3. Linux charges a datagram up to about six times its length."""
    for fault in record.events["fault"]:
        if queue := fault.get("socket_queue"):
            record.coverage["paused socket queues sampled"] += 1
            limit = 6 * record.members[fault["name"]]["capabilities"]["buffer_bytes"]
            record.require(queue["drop_count"] == 0 and queue["queued_bytes"] <= limit, "P3 socket_overflow",
                           fault["name"], queue)


def get_receipt_times(record, message_id):
    receipt_times = {}
    for event in sorted(record.observations[message_id], key=lambda event: event["end"]):
        for name, state in event["states"].items():
            if state == "delivered":
                receipt_times.setdefault(name, event["end"])
    return receipt_times


def compute_refetch_deadline(record, fault):
    """Returns when the device's link has carried the messages that were retained at its return, and those published meanwhile."""
    rate = PAYLOAD_SHARE * record.members[fault["name"]]["capabilities"]["bytes_per_second"]
    deadline = fault["end"] + RECOVERY_TIME
    later_faults = sorted((other["start"], other["end"]) for other in record.faults[fault["name"]] if other["start"] >= fault["end"])
    for message_id, message in sorted(record.messages.items(), key=lambda item: item[1]["start"]):
        while later_faults and later_faults[0][0] < deadline:  # The link carries nothing during those.
            start, end = later_faults.pop(0)
            deadline += end - start
        if message["start"] > deadline:
            break
        if record.get_earliest_expiry(message_id) > fault["end"] and fault["name"] in record.get_final_states(message_id):
            deadline += (message["size"] + MESSAGE_HEADER_BYTES) / rate
    return deadline


def get_recovery_time(record, fault, message):
    """A device that lost its disk refetches every retained message, and only `safety` messages pass that backlog.

    It is exempt until it confirms a new message of the sender, but not for longer than its link needs for the backlog.
    """
    recovery_time = fault["end"] + RECOVERY_TIME
    if message["query"]["priority"] == "safety" or fault["action"] not in ("wipe", "rollback"):
        return recovery_time
    if "refetch_deadline" not in fault:
        fault["refetch_deadline"] = compute_refetch_deadline(record, fault)
    receipt_times = [get_receipt_times(record, probe["body"]["id"]).get(fault["name"], math.inf)
                     for probe in record.messages_by_sender[message["query"]["sender"]]
                     if fault["end"] < probe["start"] < fault["refetch_deadline"]]
    return max(recovery_time, min([fault["refetch_deadline"], *receipt_times]))


def measure_probe_delay(record, message_id, message):
    """Returns the time from the first publish attempt until every healthy target was seen as delivered, or None."""
    # The history does not say which nodes an external fault affected, but the recorder's machine stays up.
    local_names = set(record.setup["local_names"])
    healthy_times = [
        instant for name, instant in get_receipt_times(record, message_id).items()
        if name in local_names and not record.may_be_removed_before(name, instant)
        and not any(fault["start"] < instant and message["start"] < get_recovery_time(record, fault, message)
                    for fault in record.faults[name])]
    return max(healthy_times) - message["start"] if healthy_times else None


def check_isolation(record):
    """Judges P5 for the devices of the recorder's machine, unless the local faults took quorums away."""
    longest_duration = max((event["end"] - event["start"] for event in record.events["publish"]), default=0)
    record.coverage["publish duration maximum (ms)"] = round(longest_duration * 1000)
    if record.setup["local_faults"] == "overlapping":
        return
    delays_by_stream = defaultdict(dict)
    for message_id, message in record.messages.items():
        is_site_down = any(
            kill["site"] == message["site"] and kill["start"] - 3 < message["start"] < kill["end"] + SITE_RECOVERY_TIME
            for kill in record.events["site_kill"])
        if message["stream"].startswith("probe") and not is_site_down:
            if delay := measure_probe_delay(record, message_id, message):
                delays_by_stream[message["stream"]][message_id] = delay
    for stream, delays in delays_by_stream.items():
        sorted_delays = sorted(delays.values())
        median = sorted_delays[len(delays) // 2]
        record.coverage.update({f"{stream} count": len(delays), f"{stream} delay median (ms)": round(median * 1000),
                                f"{stream} delay maximum (ms)": round(sorted_delays[-1] * 1000)})
        for message_id, delay in delays.items():
            record.require(delay <= median + MAX_ADDED_DELAY, "P5 healthy_delay", message_id, f"{delay:.3f}s",
                           "published in", record.format_interval(record.messages[message_id]),
                           "after the failed attempts", record.messages[message_id].get("failed_attempts"))


def measure_recorder_lag(record):
    """Adds to the coverage how late each process of the recorder ran. No lag excuses a probe."""
    for process, events in group_events(record.events["lag"], "process").items():
        durations = sorted(round(event["duration"] * 1000) for event in events)
        record.coverage.update({f"recorder lag of the {process}, median second (ms)": durations[len(durations) // 2],
                                f"recorder lag of the {process}, maximum (ms)": durations[-1]})


def measure_load(record):
    """Adds the rate of messages that target the devices of the first site to the coverage."""
    site = min(record.position_versions)
    counts = Counter(int(message["end"]) for message in record.messages.values() if site in message["sites"])
    if counts:
        record.coverage[f"messages to {site} in the median second"] = sorted(counts.values())[len(counts) // 2]
