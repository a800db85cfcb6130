#!/usr/bin/env python3
"""PROCEDURES-3: a site that resumes from empty disks without its WAN reuses a roster version, so two rosters persist.

--control lets site b run during the cold start. --undo gives the lost roster the higher version, so that it undoes confirmed changes.
"""

import signal
import sys
import time

from harness import IS_CONTROL, log_step, run_test

IS_UNDO = "--undo" in sys.argv
LOCAL_GATEWAYS, REMOTE_GATEWAYS = ["a0", "a1", "a2"], ["b0", "b1", "b2"]


def enroll_robot(fleet, name):
    fleet.check_command("members", "enroll", name, "--site", "a", "--class", "robot", "--zone", "z1", "--dir", fleet.directory, gateways=LOCAL_GATEWAYS)


def check_rosters_after_cold_start(fleet):
    fleet.create_fleet([fleet.describe_site("a", LOCAL_GATEWAYS, scanners=["s0"]), fleet.describe_site("b", REMOTE_GATEWAYS)])
    fleet.start_nodes(*fleet.gateway_names)
    fleet.wait_for_voters("a", "b")
    enroll_robot(fleet, "never-started")
    for number in range(5 if IS_UNDO else 0):
        fleet.check_command("members", "label", "s0", f"revision={number}", is_quiet=True)
    time.sleep(2)

    for name in LOCAL_GATEWAYS:
        fleet.kill_node(name)
        fleet.wipe_node(name)
    paused_gateways = [] if IS_CONTROL else REMOTE_GATEWAYS
    for name in paused_gateways:
        fleet.signal_node(name, signal.SIGSTOP)
    fleet.start_nodes(*LOCAL_GATEWAYS)
    fleet.wait_for_voters("a")
    time.sleep(5)
    enroll_robot(fleet, "running")
    if IS_UNDO:
        fleet.check_command("members", "remove", "s0", gateways=LOCAL_GATEWAYS)
    fleet.start_nodes("running")
    fleet.wait_for_nodes("running")
    for name in paused_gateways:
        fleet.signal_node(name, signal.SIGCONT)
    time.sleep(15)
    fleet.wait_for_voters("a", "b")
    fleet.run_command("sites")

    if IS_UNDO:
        fleet.start_nodes("s0")
        time.sleep(3)
        names = [member["name"] for member in fleet.call_api("GET", "/v1/members", selector="site=a,class!=gateway")[1]["members"]]
        return "s0" in names or "running" not in names, f"the members are {names}; the removed s0 is ready: {fleet.is_ready('s0')}"
    log_step("history_lost events:", fleet.export_audit("--site", "a", "--kind", "history_lost")[1])
    status, message = fleet.publish_message("b/safety", "name=never-started", gateway="b0", priority="safety", wait="5s")
    peers = fleet.call_api("GET", f"/v1/messages/{message['id']}/peers", gateway="b0")[1]["peers"] if "id" in message else []
    return status == 200, f"a publish to a robot that never ran got {status} {message.get('outcome')}: {[(peer['name'], peer['state']) for peer in peers]}"


run_test(check_rosters_after_cold_start)
