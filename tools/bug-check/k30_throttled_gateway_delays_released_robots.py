#!/usr/bin/env python3
"""K30: a gateway that is throttled during a patch adds over 2 s for its robots. Trigger: they run 77f2f04."""

import os
import time

from cluster import Fleet, get_released_binary, run_scenario, wait_until

MAX_ADDED_DELAY_S = 2


def check_delay(directory, is_control):
    fleet = Fleet(directory, {"a": {"gateway": 3, "robot": 12}}, classes={})
    robots, gateways = fleet.select_nodes("a", "robot"), fleet.select_nodes("a", "gateway")
    for robot in [] if is_control else robots:
        robot.binary = get_released_binary("77f2f04")
    fleet.update_links([pair for robot in robots for gateway in gateways for pair in ((robot, gateway), (gateway, robot))], settings=(0, 10))
    with fleet:
        fleet.wait_until_ready()
        leader = fleet.nodes[wait_until(lambda: fleet.get_site("a").get("leader"), "a leader")]

        def measure_patch(is_throttled):
            response = fleet.publish_message("a/maps", "class=robot", os.urandom(4_000_000), gateways=[leader], content_type="application/octet-stream", priority="bulk")
            if is_throttled:
                time.sleep(1)
                relays = [robot.call_socket("GET", "/v1/health").body.get("relay") for robot in robots]
                throttled = max((gateway for gateway in gateways if gateway != leader), key=lambda gateway: relays.count(gateway.name))
                fleet.throttle_node(throttled, bits_per_second=128_000, queue_ms=3000)
            wait_until(lambda: fleet.call_api("GET", f"/v1/messages/{response.body['id']}", gateway=leader).body.get("outcome") == "complete", "the receipts")
            return time.monotonic() - response.end

        baseline, duration = measure_patch(False), measure_patch(True)
        return duration - baseline > MAX_ADDED_DELAY_S, f"the throttle added {duration - baseline:.1f} s to a patch of {baseline:.1f} s"


run_scenario(check_delay)
