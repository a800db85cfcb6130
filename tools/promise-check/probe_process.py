"""Runs the latency probes in their own process, so that their timestamps do not wait for the other workloads' threads."""

import multiprocessing
import queue
import threading
import time

from api_client import ApiClient
from workloads import Workloads

PROBE_KINDS = ("safety", "normal", "closure")
LAG_SAMPLE_INTERVAL = 0.02
LAG_SAMPLES_PER_EVENT = 50


class QueuedHistory:
    """Passes events to the recorder's process without waiting for it."""

    def __init__(self, event_queue):
        self.event_queue = event_queue

    def write_event(self, kind, **fields):
        self.event_queue.put((kind, fields))


def measure_lag(workloads, process_name):
    """Records the longest time by which a sleep and the write of an event were late, about once a second."""
    while not workloads.stop_event.is_set():
        lags = []
        for index in range(LAG_SAMPLES_PER_EVENT):
            start = time.monotonic()
            time.sleep(LAG_SAMPLE_INTERVAL)
            if index % 10 == 0:
                workloads.history.write_event("lag_sample")
            lags.append(time.monotonic() - start - LAG_SAMPLE_INTERVAL)
        workloads.history.write_event("lag", process=process_name, duration=max(lags), end=time.monotonic())


def run_probes(cluster, members, reserved_names, run_id, drain, event_queue, stop_event):
    """Is the body of the probes' process. Its last item in `event_queue` is None."""
    client, local_client = ApiClient(cluster), ApiClient(cluster, is_local_only=True)
    workloads = Workloads(client, local_client, QueuedHistory(event_queue), members, reserved_names)
    workloads.run_id = run_id
    tasks = [(workloads.run_latency_probe, site, kind) for site in workloads.sites for kind in PROBE_KINDS]
    threads = workloads.start_tasks([*tasks, (measure_lag, workloads, "probes")])
    while not stop_event.wait(0.5) and multiprocessing.parent_process().is_alive():
        pass
    workloads.stop_event.set()
    local_client.deadline = time.monotonic() + drain
    for thread in threads:
        thread.join()
    workloads.late_watch_pool.shutdown()
    event_queue.put(None)


def run_probe_process(workloads, drain):
    """Starts the probes' process, and copies its events to the history until it has ended."""
    context = multiprocessing.get_context("spawn")
    event_queue, stop_event = context.Queue(), context.Event()
    process = context.Process(target=run_probes, daemon=True, args=(
        workloads.client.cluster, workloads.members, workloads.reserved_names, workloads.run_id, drain, event_queue, stop_event))
    process.start()
    threading.Thread(target=lambda: workloads.stop_event.wait() and stop_event.set(), daemon=True).start()
    while True:
        try:
            item = event_queue.get(timeout=1)
        except queue.Empty:
            if process.exitcode:
                raise RuntimeError(f"the probes' process exited with code {process.exitcode}") from None
            continue
        if item is None:
            process.join()
            return
        kind, fields = item
        workloads.history.write_event(kind, **fields)
        if kind == "publish" and "id" in fields["body"]:
            workloads.add_message(fields["body"]["id"], fields["retention"])
