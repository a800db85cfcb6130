"""Checks of HTTP 429: a refused publish has no effect, and other priorities cannot cause one for `safety`."""


def check_refused_publishes(record):
    refusals = {event["sha256"]: event for event in record.events["refused_publish"]}
    record.coverage["publish 429"] = len(refusals)
    for event in refusals.values():
        record.require(event["query"]["priority"] != "safety", "overload safety_refused", event["gateway"],
                       event["body"], record.format_interval(event))
    for name, entries in record.logs.items():
        for entry in entries:
            if entry.get("sha256") in refusals:
                record.require(False, "overload refused_but_delivered", name, entry)


def measure_bursts(record):
    """Adds the bursts to the coverage. The checks of P1, P4 and P6 judge their messages like any other."""
    burst_messages = [message for message in record.messages.values() if message["stream"].startswith("burst")]
    record.coverage["wide burst messages"] = len(burst_messages)
    record.coverage["wide burst distinct sizes"] = len({message["size"] for message in burst_messages})
    record.coverage["overload messages accepted"] = sum(
        message["stream"] == "overload" for message in record.messages.values())
