#!/usr/bin/env python3
"""CORE-5 (Z6, Z30, Z32): `ttl: none` makes lapsed positions valid without a report, and a feed's heartbeats then renew them.

Trigger: a paused robot's position has lapsed. An administrator switches lapsing off, and the feed's next heartbeat switches it on.
"""

import time

from cluster import Fleet, run_scenario


def check_clearance(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3, "robot": 1}}) as fleet:
        def send_positions(positions, ttl, source):
            response = fleet.call_until_definite("PUT", "/v1/sites/a/positions", body={"positions": positions, "ttl": ttl, "source": source})
            assert response.status == 200, response
            return response.body.get("lapsed", [])

        fleet.wait_until_ready()
        send_positions({"a-robot0": ["z1"]}, "2s", "feed")
        fleet.nodes["a-robot0"].pause_process()
        time.sleep(5)
        assert send_positions({}, "2s", "feed") == ["a-robot0"]
        if not is_control:
            send_positions({}, "none", "administrator")
        for _ in range(10):
            lapsed = send_positions({}, "2s", "feed")
            time.sleep(0.5)
        response = fleet.call_until_definite("PUT", "/v1/sites/a/zones/z0/closures/door", {"wait": "1s"})
        return response.body["clear"], f"status={response.status} lapsed={lapsed} with lapsing on, 10 s after the only report, whose ttl was 2 s"


run_scenario(check_clearance)
