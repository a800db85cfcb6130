#!/usr/bin/env python3
"""Records requests to three sites under faults, and checks S17, H5, H18, Z2, Z14, Z15, Z39 and V6. Usage: SEED SECONDS."""

import collections
import concurrent.futures
import contextlib
import os
import random
import resource
import shutil
import sys
import threading
import time

from cluster import Fleet, run_scenario, wait_until

CLASSES = {"robot": {"zone_state": True}, "hub": {"formats": [1, 2], "rate": "100Mbit", "buffer": "1MiB", "relay": True}}
SITES = {"a": {"gateway": 3, "hub": 2, "robot": 2}, "b": {"gateway": 3}, "c": {"gateway": 3}}


def set_write_failure(node, is_failing):
    resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (0 if is_failing else resource.RLIM_INFINITY, resource.RLIM_INFINITY))


def check_history(directory, _):
    generator, deadline = random.Random(sys.argv[1]), time.monotonic() + float(sys.argv[2])
    case_counts, violations, stop_event = collections.Counter(), [], threading.Event()
    reads, streams, clear_events, outages = [], [], [], []

    def check_case(rule, is_held, detail):
        case_counts[rule] += 1
        if not is_held:
            violations.append(rule)
            if violations.count(rule) <= 4:
                print(rule, str(detail)[:600])

    with Fleet(directory, SITES, CLASSES, {"robot_classes": ["robot"]}, padding_count=0) as fleet, concurrent.futures.ThreadPoolExecutor(32) as executor:
        fleet.wait_until_ready()
        gateways, hubs, (robot, absent_robot) = (fleet.select_nodes("a", name) for name in ("gateway", "hub", "robot"))
        origin, copy = fleet.select_nodes("b"), fleet.add_node("copy", "a", "robot")
        shutil.copytree(robot.directory, copy.directory, ignore=shutil.ignore_patterns("data", "*.sock"))
        absent_robot.kill_process()
        fleet.call_until_definite("PUT", "/v1/sites/a/positions", body={"positions": {robot.name: ["z0"], absent_robot.name: ["z2"]}, "ttl": "none"})
        closure_id = fleet.call_until_definite("PUT", "/v1/sites/a/zones/z0/closures/door").body["closure_id"]
        message_path = "/v1/messages/" + fleet.publish_message("a/pending", f"name={absent_robot.name}").body["id"]
        other_token = fleet.run_command("tokens", "create", "other", "--dir", fleet.directory, "--action", "zone").stdout.split()[0]

        def run_reader():
            paths = [message_path, f"{message_path}/peers", "/v1/sites/a/zones", "/v1/sites/a/zones/z0/clearance", "/v1/sites/a/settings"]
            while not stop_event.wait(0.1):
                path = random.choice(paths)
                reads.append((path, fleet.call_api("GET", path)))

        def run_other_holder():
            while not stop_event.wait(0.1):
                method, parameters = random.choice([("PUT", {}), ("DELETE", {"closure_id": closure_id})])
                response = fleet.call_api(method, "/v1/sites/a/zones/z0/closures/door", parameters, headers={"Authorization": f"Bearer {other_token}"})
                check_case("Z2", response.status in (0, 403, 503), response)

        def run_streams(is_clearance):
            while not stop_event.wait(0.1):
                gateway, start, events = random.choice(fleet.select_nodes(node_class="gateway")), time.monotonic(), []
                path = "/v1/sites/a/zones/z0/clearance/events" if is_clearance else message_path + random.choice(["/events", "/status/events"])
                for name, data in fleet.stream_events(path, gateway=gateway, duration=8):
                    events.append((name, time.monotonic()))
                    if data.get("clear"):
                        clear_events.append(start + (data.get("elapsed_ms", 0) + data.get("valid_for_ms", 0)) / 1000)
                if events and not is_clearance:
                    streams.append((gateway.name, events[0][1], time.monotonic(), events[-1][0]))

        def lose_quorum():
            isolated, mode = generator.sample(gateways, 2), generator.choice(["cut", "one_way_cut"])
            with fleet.cut_links(isolated[:1], is_one_way=mode != "cut"), fleet.cut_links(isolated[1:], is_one_way=mode != "cut"):
                start = time.monotonic()
                time.sleep(7)
                outages.append((start, time.monotonic(), mode, [node.name for node in isolated]))

        def withhold_message():
            robot.kill_process()
            relays, payload = gateways + hubs, os.urandom(20)
            failing = generator.sample(gateways, 1) + generator.sample(hubs, generator.randint(0, 2))
            for node in failing:
                set_write_failure(node, True)
            fleet.publish_message("b/closures", f"name={robot.name}", payload, gateways=origin, priority="safety")
            time.sleep(2)
            with fleet.cut_links(origin):
                for node in relays + fleet.select_nodes("c"):
                    node.kill_process()
                if generator.random() < 0.5:
                    failing[0].replace_data()
                # The robot reaches only the relays that did not store the summary, or only site c.
                unreachable = generator.choice([[node for node in relays if node not in failing], relays])
                with fleet.cut_links([robot], unreachable):
                    for node in relays + fleet.select_nodes("c") + [robot]:
                        node.start_process()
                    for _ in range(100):
                        health = robot.call_socket("GET", "/v1/health").body
                        check_case("V6", not health.get("ready") or any(entry["payload"] == payload for entry in robot.stream_entries(timeout=0.1)), health)
                        time.sleep(0.1)

        def duplicate_robot():
            copy.replace_data()
            disturbed, action = generator.choice(gateways + hubs), generator.choice(["pause", "kill", "cut"])
            copy.start_process()
            start = time.monotonic()
            time.sleep(generator.random() * 0.5)
            with fleet.cut_links([disturbed]) if action == "cut" else contextlib.nullcontext():
                {"pause": disturbed.pause_process, "kill": disturbed.kill_process}.get(action, lambda: None)()
                time.sleep(4)
                {"pause": disturbed.resume_process, "kill": disturbed.start_process}.get(action, lambda: None)()
            set_write_failure(robot, True)
            ids = [fleet.publish_message(f"{site}/duplicate", f"name={robot.name}").body["id"] for site in "ab"]
            time.sleep(2)
            check_case("Z14 not clear", not any(valid_until > start + 2.5 for valid_until in clear_events), (action, disturbed.name))
            copy.kill_process()
            start = time.monotonic()
            time.sleep(3)
            check_case("Z14 duplicate", "duplicate" in str(fleet.call_until_definite("GET", "/v1/sites/a/zones/z0/clearance").body), (action, disturbed.name))
            time.sleep(6)
            check_case("Z15", "duplicate" not in str(fleet.call_until_definite("GET", "/v1/sites/a/zones/z0/clearance").body), (action, disturbed.name))
            for message_id in ids:
                check_case("Z14 pending", fleet.call_until_definite("GET", f"/v1/messages/{message_id}").body["outcome"] == "pending", (message_id, action, disturbed.name))
            set_write_failure(robot, False)

        jobs = [executor.submit(*job) for job in [(run_reader,)] * 8 + [(run_other_holder,)] + [(run_streams, True)] * 3 + [(run_streams, False)] * 8]
        try:
            while time.monotonic() < deadline:
                wait_until(lambda: fleet.call_api("GET", "/v1/sites/a/zones/z0/clearance").status == 200, "a clear zone")
                time.sleep(2)
                generator.choice([lose_quorum, withhold_message, duplicate_robot])()
                fleet.wait_until_ready()
        finally:
            stop_event.set()
        for job in jobs:
            job.result()
    for start, end, *fault in outages:
        for path, response in reads:
            if start < response.start and response.end < end:
                check_case("S17", response.status == 503, (path, response))
            if start < response.start < end - 5.5:
                check_case("H5", 4.9 < response.end - response.start < 5.5, (path, response))
        for gateway, opened_at, closed_at, last_event in streams:
            if opened_at < start < closed_at and opened_at + 8 > start + 2:
                check_case("H18", closed_at < start + (1.2 if gateway.startswith("a-") else 2) and last_event == "error", (gateway, closed_at - start, last_event, fault))
        check_case("Z39", not any(start + 1.05 < valid_until < end for valid_until in clear_events), fault)
    return bool(violations), f"violations={dict(collections.Counter(violations))} cases={dict(case_counts)} reads={len(reads)} clear events={len(clear_events)}"


run_scenario(check_history)
