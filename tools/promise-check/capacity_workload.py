"""Exhausts one site's senders, the only capacity that a short run can fill under the default limits."""

import itertools
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

MAX_SENDER_COUNT = 4096
THREAD_COUNT = 32
TIMEOUT = 60


def exhaust_senders(workloads):
    """Runs after the load, because no other workload could create a sender in that site afterwards."""
    site, client = workloads.sites[-1], workloads.local_client
    client.deadline = time.monotonic() + TIMEOUT
    sender_indexes = itertools.count()

    def publish_message(kind, priority, sender=None, key=None):
        sender, key = sender or f"{site}/capacity{next(sender_indexes)}", key or uuid.uuid4().hex
        query = {"sender": sender, "to": f"site={site},name={site}-gated", "priority": priority}
        result = client.send_with_retries("POST", "/v1/messages", query, priority.encode(), {"Idempotency-Key": key})
        result["body"] = {field: result["body"].get(field) for field in ("sequence", "replayed", "detail")}
        workloads.history.write_event(kind, priority=priority, sender=sender, **result)
        return result["code"], sender, key

    def publish_until_refused(priority):
        """Returns the sender and the idempotency key of the first publish that is not accepted."""
        for _ in range(MAX_SENDER_COUNT):
            code, sender, key = publish_message("capacity_publish", priority)
            if code != 202:
                break
        return sender, key

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        refusals = list(executor.map(publish_until_refused, ["normal"] * THREAD_COUNT))
        for sender, key in refusals:
            publish_message("capacity_retry", "safety", sender, key)
        list(executor.map(publish_until_refused, ["safety"] * THREAD_COUNT))
    publish_message("capacity_existing_sender", "safety", refusals[0][0])
