#!/usr/bin/env python3
"""CORE-6 (I1, I9, I7): a leader whose payload store is full keeps leading, and makes the robots of the healthy gateways stale too.

Trigger: the disk of site a's leader fills while site b publishes 20 MiB to site a. A position feed commits twice a second.
The disks are tmpfs mounts in a private mount namespace.
"""

import os
import shutil
import subprocess
import sys
import time

from cluster import Fleet, run_scenario


def check_staleness(directory, is_control):
    fleet = Fleet(directory, {"a": {"gateway": 3, "robot": 4, "scanner": 1}, "b": {"gateway": 3}})
    gateways, robots = fleet.select_nodes("a", "gateway"), fleet.select_nodes("a", "robot")

    def send_positions(duration):
        for _ in range(2 * duration):
            assert fleet.call_until_definite("PUT", "/v1/sites/a/positions", body={"positions": {robot.name: ["z0"] for robot in robots}}).status == 200
            time.sleep(0.5)

    try:
        for node in gateways:
            node.data_directory.mkdir(exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=0700", "tmpfs", node.data_directory], check=True)
        with fleet:
            fleet.wait_until_ready()
            send_positions(5)
            leader = fleet.nodes[fleet.get_site("a")["leader"]]
            victim = next(node for node in gateways if (node is leader) != is_control)
            subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(victim.data_directory).used + (1 << 20)}", victim.data_directory], check=True)
            for _ in range(5):
                assert fleet.publish_message("b/maps", "name=a-scanner0", os.urandom(4 << 20), gateways=fleet.select_nodes("b", "gateway")).status == 202
            send_positions(25)
            states = [(robot.call_socket("GET", "/v1/zones").body["current"], robot.call_socket("GET", "/v1/health").body) for robot in robots]
            summary = [(is_current, health["staleness_ms"], health.get("relay")) for is_current, health in states]
            return not all(state[0] for state in states), f"full: {victim.name}; leader: {fleet.get_site('a')['leader']}; (current, staleness_ms, relay): {summary}"
    finally:
        for node in gateways:
            subprocess.run(["umount", "--lazy", node.data_directory])


if os.environ.get("IN_MOUNT_NAMESPACE") != "1":
    options = ["--mount"] if os.geteuid() == 0 else ["--user", "--map-root-user", "--mount"]
    if subprocess.run(["unshare", *options, "true"]).returncode != 0:
        print("HARNESS FAILURE: unshare cannot create a mount namespace")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], {**os.environ, "IN_MOUNT_NAMESPACE": "1"})
run_scenario(check_staleness)
