#!/usr/bin/env python3
"""CORE-3 (Z15): the duplicate of a robot with `relay: true` never ends once the original restarts from its own address.

Trigger: a copy runs for 5 s and is switched off. The original restarts with its disk and address. With --leaf, the robot is no relay.
"""

import shutil
import sys
import time

from cluster import Fleet, run_scenario, wait_until


def check_duplicate(directory, is_control):
    classes = {"robot": {"zone_state": True, "relay": "--leaf" not in sys.argv, "formats": [1, 2], "buffer": "1MiB"}}
    with Fleet(directory, {"a": {"gateway": 3, "robot": 1}}, classes) as fleet:
        fleet.wait_until_ready()
        fleet.call_until_definite("PUT", "/v1/sites/a/positions", body={"positions": {"a-robot0": ["z0"]}, "ttl": "10m"})
        assert fleet.call_until_definite("PUT", "/v1/sites/a/zones/z0/closures/door", {"wait": "15s"}).status == 200
        original, copy = fleet.nodes["a-robot0"], fleet.add_node("copy", "a", "robot")
        shutil.copytree(original.directory, copy.directory, ignore=shutil.ignore_patterns("data", "*.sock"))
        copy.start_process()
        start = time.monotonic()
        wait_until(lambda: "duplicate" in str(fleet.call_api("GET", "/v1/sites/a/zones").body), "the detection of the duplicate", 20)
        print(f"detected after {time.monotonic() - start:.1f} s")
        time.sleep(5)
        copy.kill_process()
        if not is_control:
            original.kill_process()
            original.start_process()
        response = fleet.call_until_definite("GET", "/v1/sites/a/zones/z0/clearance", {"wait": "70s"}, timeout=80)
        return not response.body["clear"], f"blocking={response.body['blocking']} after the original has run alone for {response.end - response.start:.1f} s"


run_scenario(check_duplicate)
