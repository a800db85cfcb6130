"""Runs the workloads and the local faults, then reads the final state of every message."""

import multiprocessing
import random
import signal
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import burst_workloads
import readiness_workloads
import scheduling_workloads
from api_client import ApiClient
from capacity_workload import exhaust_senders
from faults import FaultInjector
from gated_robot import start_gated_robots
from ledger_leaders import run_leader_poller
from probe_process import measure_lag, run_probe_process
from recovery_workload import run_recovery_rounds
from restart_probe import run_restart_probes
from token_workload import TokenWorkload
from workloads import Workloads

FINAL_READ_TIMEOUT = 180
MAX_REMOVAL_DELAY = 60
SUSTAINED_RATE_PER_THREAD = 5


def record_history(cluster, history, options):
    with (ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as process_pool,
          start_gated_robots(cluster, history) as gated_robots,
          readiness_workloads.start_socket_devices(cluster, history) as devices):
        run_workloads(cluster, history, options, process_pool, devices, gated_robots)


def run_workloads(cluster, history, options, process_pool, devices, gated_robots):
    client, local_client = ApiClient(cluster), ApiClient(cluster, is_local_only=True)
    client.deadline = local_client.deadline = time.monotonic() + options.duration + options.drain
    members = client.send_with_retries("GET", "/v1/members", timeout=5)["body"]["members"]
    gated_names = [robot.name for robot in gated_robots]
    members = [member for member in members if member["name"] not in gated_names]
    workloads = Workloads(client, local_client, history, members, gated_names)
    token_workload = TokenWorkload(workloads)
    history.write_event("setup", run_id=workloads.run_id, members=members, local_faults=options.local_faults,
                        machines={node["name"]: node.get("machine", 0) for node in cluster["nodes"]},
                        local_names=[node["name"] for node in cluster["nodes"] if node.get("pid")],
                        start=time.monotonic(), wall_time=time.time())
    tasks = list_workload_tasks(workloads, options.duration) + list_scheduling_tasks(workloads, options.rate)
    tasks += [(burst_workloads.run_wide_bursts, workloads, process_pool),
              (burst_workloads.run_overload, workloads, process_pool)]
    for device in devices:
        tasks.append((readiness_workloads.run_health_reader, workloads, device))
        tasks += [(readiness_workloads.run_safety_sender, workloads, device, is_local) for is_local in (True, False)]
    tasks += [(run_recovery_rounds, workloads, robot, index) for index, robot in enumerate(gated_robots)]
    tasks += [(token_workload.run_requests,), (run_probe_process, workloads, options.drain), (measure_lag, workloads, "workloads")]
    injector = FaultInjector(cluster, client, history, workloads.stop_event)
    if options.local_faults == "tolerated":
        tasks += list_fault_tasks(injector, options.duration)
        tasks += [(token_workload.run_restart_probe, [node for node in injector.nodes if node.is_gateway and node.site == site])
                  for site in workloads.sites]
    elif options.local_faults == "overlapping":
        tasks += [(injector.run_overlapping_gateway_faults,), (injector.run_device_faults,)] * 5
    if options.local_faults:
        tasks.append((run_restart_probes, workloads, injector))
    signal.signal(signal.SIGTERM, lambda *_: workloads.stop_event.set())
    threads = workloads.start_tasks(tasks)
    try:
        workloads.stop_event.wait(options.duration)
    finally:
        workloads.stop_event.set()
        client.deadline = local_client.deadline = time.monotonic() + options.drain
        for thread in threads:
            thread.join()
    read_final_states(workloads, time.monotonic() + options.drain)
    workloads.run_task(token_workload.send_revoked_tokens)
    workloads.run_task(exhaust_senders, workloads)
    if options.local_faults:
        for node in injector.nodes:
            if not node.is_running():
                history.write_event("error", detail=f"node {node.name} has exited")
    history.write_event("end", end=time.monotonic())


def list_workload_tasks(workloads, duration):
    tasks = [(workloads.run_removals, min(duration * 0.7, MAX_REMOVAL_DELAY))]
    tasks += [(workloads.run_status_poller,), (workloads.run_clearance_poller,), (workloads.run_clearance_watcher,)] * 4
    for site in workloads.sites:
        tasks += [(workloads.run_mixed_sender, site, stream) for stream in ("orders", "orders", "maps")]
        tasks += [(workloads.run_closure_sender, site)] * 3
        tasks += [(workloads.run_position_feed, site), (run_leader_poller, workloads, site)]
    return tasks


def list_scheduling_tasks(workloads, rate):
    """Divides `rate` among the sites, with two threads on each sender."""
    tasks = []
    for index in range(round(rate / SUSTAINED_RATE_PER_THREAD)):
        site = workloads.sites[index // 2 % len(workloads.sites)]
        tasks.append((scheduling_workloads.run_sustained_sender, workloads, site, f"sustained{index // 2}",
                      SUSTAINED_RATE_PER_THREAD))
    for function in (scheduling_workloads.run_priority_sequences, scheduling_workloads.run_alternating_closures,
                     scheduling_workloads.run_immobilizations, scheduling_workloads.run_applied_reader):
        tasks += [(function, workloads, site) for site in workloads.sites]
    return tasks


def list_fault_tasks(injector, duration):
    sites = sorted({node.site for node in injector.nodes if node.is_gateway})
    site_kill_times = {random.choice(sites): time.monotonic() + duration * 0.4}
    tasks = [(injector.run_gateway_faults, site, site_kill_times.get(site, float("inf"))) for site in sites]
    return tasks + [(injector.run_device_faults,)] * 4


def read_final_states(workloads, drain_deadline):
    def is_settled(fields):
        if "pending" in fields["states"].values():
            return False
        delivered_names = {name for name, state in fields["states"].items() if state == "delivered"}
        return (fields["id"] not in workloads.long_retention_ids
                or delivered_names - workloads.removed_names <= set(fields["applied_names"]))

    def read_message(message_id):
        while fields := workloads.fetch_peers(message_id, is_final=True):
            if is_settled(fields) or time.monotonic() > drain_deadline:
                workloads.history.write_event("peers", **fields)
                break
            time.sleep(0.5)
        workloads.read_status(message_id, is_final=True)

    workloads.local_client.deadline = drain_deadline + FINAL_READ_TIMEOUT
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(read_message, workloads.message_ids))
    time.sleep(5)  # Restarted nodes fetch their retained messages, and applications write their logs.
