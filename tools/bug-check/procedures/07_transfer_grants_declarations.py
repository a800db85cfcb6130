#!/usr/bin/env python3
"""PROCEDURES-7: a transfer gives a robot the zone_state and stop guarantee of its new site, without a question.

--control declares nothing in the new site.
"""

import time

from harness import IS_CONTROL, run_test


def check_transferred_robot(fleet):
    fleet.create_fleet([fleet.describe_site("a", ["a0", "a1", "a2"], ["legacy"]), fleet.describe_site("b", ["b0", "b1", "b2"])])
    fleet.start_nodes(*fleet.gateway_names)
    fleet.wait_for_voters("a", "b")
    if not IS_CONTROL:
        fleet.check_command("sites", "settings", "b", "--class", "robot", "--zone-state", "--max-staleness", "2s", "--braking-time", "1s")
    time.sleep(4)
    fleet.check_command("members", "move", "legacy", "--zone", "z1", "--ttl", "5m")
    origin_exit_code = fleet.run_command("zones", "close", "a/z1", "--holder", "door", "--wait", "1s").returncode
    if fleet.run_command("members", "transfer", "legacy", "--site", "b", "--zone", "z1", "--dir", fleet.directory).returncode != 0:
        return False, "the transfer was refused"
    fleet.start_nodes("legacy", flags=())
    fleet.wait_for_nodes("legacy")
    fleet.check_command("members", "move", "b/legacy", "--zone", "z1", "--ttl", "5m")
    exit_code = fleet.run_command("zones", "close", "b/z1", "--holder", "door", "--wait", "6s").returncode
    return exit_code == 0, f"zones close exited with {origin_exit_code} in site a, and with {exit_code} for the same robot in site b"


run_test(check_transferred_robot)
