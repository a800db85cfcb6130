#!/usr/bin/env python3
"""CORE-1 (Z16, Z17, Z5): removing a robot that cannot learn of a closure clears the zone, although it is not off site.

Trigger: a robot without zone_state in z1 blocks z0 as unsupported. It is removed without off_site, and the feed keeps its position valid.
With --payload, the robot is removed first, and z0 is then closed with a payload that the robot never gets.
"""

import sys
import time

from cluster import Fleet, run_scenario


def check_clearance(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3, "robot": 1}}, classes={}) as fleet:
        fleet.wait_until_ready()
        fleet.call_until_definite("PUT", "/v1/sites/a/positions", body={"positions": {"a-robot0": ["z1"]}, "ttl": "10m"})
        payload = b"closed" if "--payload" in sys.argv else None
        if not payload:
            before = fleet.call_until_definite("PUT", "/v1/sites/a/zones/z0/closures/door", {"wait": "4s"})
            assert before.body["blocking"] == [{"name": "a-robot0", "cause": "unsupported"}], before
        if not is_control:
            assert fleet.call_until_definite("DELETE", "/v1/members/a-robot0").status == 200
            time.sleep(1)
        response = fleet.call_until_definite("PUT", "/v1/sites/a/zones/z0/closures/door", {"wait": "4s"}, payload)
        has_payload = any(entry["payload"] == payload for entry in fleet.nodes["a-robot0"].stream_entries())
        return response.body["clear"] and not has_payload, f"status={response.status} blocking={response.body['blocking']} robot has a closure payload: {has_payload}"


run_scenario(check_clearance)
