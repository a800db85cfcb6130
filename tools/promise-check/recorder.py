"""Runs the workloads and the local faults, then reads the final state of every message."""

import random
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from api_client import ApiClient
from faults import FaultInjector
from workloads import Workloads

FINAL_READ_TIMEOUT = 60


def record_history(cluster, history, options):
    client = ApiClient(cluster)
    client.deadline = time.monotonic() + options.duration + options.drain
    members = client.send_with_retries("GET", "/v1/members", timeout=5)["body"]["members"]
    workloads = Workloads(client, history, members)
    history.write_event("setup", run_id=workloads.run_id, members=members, local_faults=options.local_faults,
                        machines={node["name"]: node.get("machine", 0) for node in cluster["nodes"]},
                        start=time.monotonic(), wall_time=time.time())
    tasks = list_workload_tasks(workloads, options.duration)
    injector = FaultInjector(cluster, client, history, workloads.stop_event)
    if options.local_faults == "tolerated":
        tasks += list_fault_tasks(injector, options.duration)
    elif options.local_faults == "overlapping":
        tasks += [(injector.run_overlapping_gateway_faults,), (injector.run_device_faults,)] * 5
    threads = [threading.Thread(target=run_task, args=(history, *task)) for task in tasks]
    for thread in threads:
        thread.start()
    try:
        time.sleep(options.duration)
    finally:
        workloads.stop_event.set()
        for thread in threads:
            thread.join()
    read_final_states(workloads, time.monotonic() + options.drain)
    if options.local_faults:
        for node in injector.nodes:
            if not node.is_running():
                history.write_event("error", detail=f"node {node.name} has exited")
    history.write_event("end", end=time.monotonic())


def run_task(history, function, *arguments):
    try:
        function(*arguments)
    except Exception:  # The checker reports it, so that a dead thread cannot pass as a quiet run.
        history.write_event("error", detail=traceback.format_exc())


def list_workload_tasks(workloads, duration):
    tasks = [(workloads.run_removals, duration * 0.7)]
    tasks += [(workloads.run_status_poller,), (workloads.run_clearance_poller,), (workloads.run_clearance_watcher,)] * 4
    for site in workloads.sites:
        tasks += [(workloads.run_mixed_sender, site, stream) for stream in ("orders", "orders", "maps")]
        tasks += [(workloads.run_closure_sender, site)] * 3
        tasks += [(workloads.run_position_feed, site), (workloads.run_latency_probe, site)]
    return tasks


def list_fault_tasks(injector, duration):
    sites = sorted({node.site for node in injector.nodes if node.is_gateway})
    site_kill_times = {random.choice(sites): time.monotonic() + duration * 0.4}
    tasks = [(injector.run_gateway_faults, site, site_kill_times.get(site, float("inf"))) for site in sites]
    return tasks + [(injector.run_device_faults,)] * 4


def read_final_states(workloads, drain_deadline):
    def read_message(message_id):
        while True:
            states = workloads.read_peers(message_id, is_final=True)
            if not states or "pending" not in states.values() or time.monotonic() > drain_deadline:
                break
            time.sleep(0.5)
        workloads.read_status(message_id, is_final=True)

    workloads.client.deadline = drain_deadline + FINAL_READ_TIMEOUT
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(read_message, workloads.message_ids))
    time.sleep(5)  # Restarted nodes fetch their retained messages, and applications write their logs.
