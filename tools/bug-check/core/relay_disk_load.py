#!/usr/bin/env python3
"""Loads three sites, fills or fails the disk of one relay, and checks delay, staleness, order and receipts on the healthy devices.

Usage: relay_disk_load.py NODE|leader full|write_failure|none [PAYLOAD_BYTES [SENDER_SITES]]. `full` needs a private mount namespace.
"""

import concurrent.futures
import hashlib
import os
import resource
import shutil
import subprocess
import sys
import threading
import time

from cluster import Fleet, advance_cursor, run_scenario

FAST_LINK = {"formats": [1, 2], "rate": "200Mbit", "buffer": "1MiB"}
CLASSES = {"robot": {"zone_state": True, **FAST_LINK}, "hub": {**FAST_LINK, "relay": True}}
SITES = {"a": {"gateway": 3, "hub": 1, "robot": 4}, "b": {"gateway": 3, "robot": 1}, "c": {"gateway": 1, "hub": 1, "robot": 2}}
LOAD_DURATION = 35


def check_load(directory, _):
    victim_name, fault, payload_bytes, sender_sites = (sys.argv[1:] + ["300000", "ab"][len(sys.argv) - 3:])
    fleet = Fleet(directory, SITES, CLASSES, {"robot_classes": ["robot"]})
    mounted = [node for node in fleet.nodes.values() if fault == "full" and node.node_class != "robot"]
    for node in mounted:
        node.data_directory.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m,mode=0700", "tmpfs", node.data_directory], check=True)
    stop_event, publishes, robots = threading.Event(), [], fleet.select_nodes(node_class="robot")
    entries, staleness = {robot.name: [] for robot in robots}, {robot.name: [] for robot in robots}

    def run_application(robot):
        cursor = ""
        while not stop_event.is_set():
            for entry in robot.stream_entries(cursor or None):
                entries[robot.name].append((entry["id"], time.monotonic(), hashlib.sha256(entry["payload"]).digest()))
                cursor = advance_cursor(cursor, entry)
                robot.call_socket("PUT", "/v1/commit", {"cursor": cursor})

    def poll_health():
        while not stop_event.wait(0.5):
            for robot in robots:
                health = robot.call_socket("GET", "/v1/health").body
                staleness[robot.name].append((health.get("staleness_ms", 0), health.get("relay", "")))

    def run_publisher(site, deadline):
        while time.monotonic() < deadline:
            payload, start = os.urandom(int(payload_bytes)), time.monotonic()
            gateways = [node for node in fleet.select_nodes(site, "gateway") if node is not victim] or fleet.select_nodes("a", "gateway")
            response = fleet.publish_message(f"{site}/load", "class=robot", payload, gateways=gateways, content_type="application/octet-stream")
            assert response.status == 202, response
            publishes.append((response.body["id"], start, hashlib.sha256(payload).digest(), response.end - start))
            time.sleep(max(0, start + len(sender_sites) * int(payload_bytes) / 1.8e6 - time.monotonic()))

    def set_fault(is_active):
        if fault == "full":
            subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(victim.data_directory).used + (3 << 20) if is_active else 512 << 20}", victim.data_directory], check=True)
        elif fault == "write_failure":
            resource.prlimit(victim.process.pid, resource.RLIMIT_FSIZE, (0 if is_active else resource.RLIM_INFINITY, resource.RLIM_INFINITY))

    try:
        with fleet, concurrent.futures.ThreadPoolExecutor(32) as executor:
            try:
                fleet.wait_until_ready()
                time.sleep(4)
                leader = fleet.get_site("a")["leader"]
                victim = fleet.nodes[leader if victim_name == "leader" else victim_name]
                readers = [executor.submit(run_application, robot) for robot in robots] + [executor.submit(poll_health)]
                publishers = [executor.submit(run_publisher, site, time.monotonic() + LOAD_DURATION) for site in sender_sites]
                time.sleep(1)
                set_fault(True)
                time.sleep(LOAD_DURATION + 2)
                print(f"victim={victim.name} leader of a: {leader} -> {fleet.get_site('a').get('leader')}")
                set_fault(False)
                for publisher in publishers:
                    publisher.result()
                time.sleep(8)
                outcomes = [fleet.call_until_definite("GET", f"/v1/messages/{publish[0]}").body["outcome"] for publish in publishes]
            finally:
                stop_event.set()
            for reader in readers:
                reader.result()
            exited = [node.name for node in fleet.nodes.values() if node.process.poll() is not None]
    finally:
        for node in mounted:
            subprocess.run(["umount", "--lazy", node.data_directory])
    problems = [f"{name} exited" for name in exited] + [f"outcome {outcome}" for outcome in set(outcomes) - {"complete"}]
    for name, received in entries.items():
        for site in sender_sites:
            if [(row[0], row[2]) for row in received if row[0].startswith(f"{site}~load")] != [(row[0], row[2]) for row in publishes if row[0].startswith(site)]:
                problems.append(f"{name} has other entries than {site}/load published")
        times = {row[0]: row[1] for row in received}
        delay = max(times.get(row[0], time.monotonic()) - row[1] for row in publishes)
        if delay > 2.3 or max(staleness[name])[0] > 2300:
            problems.append(f"{name} delay={delay:.1f} s staleness={max(staleness[name])}")
    return bool(problems), f"{len(publishes)} messages, slowest publish {max(row[3] for row in publishes):.1f} s; {problems}"


run_scenario(check_load)
