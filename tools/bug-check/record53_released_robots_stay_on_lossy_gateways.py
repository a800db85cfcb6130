#!/usr/bin/env python3
"""record5-3: robots whose primary and standby both lose half of their packets stay on them. Trigger: they run 0865a17."""

import collections
import os
import time

from cluster import Fleet, get_released_binary, rank_relays, run_scenario, wait_until

# The failover of an upgraded robot can exceed 2 s too, which has an expected failure of its own.
STALL_DURATION_S, PAYLOAD_BYTES = 7, 400_000
# A robot can leave a lossy gateway by chance, so the fault is repeated after it has returned.
MAX_FAULT_COUNT, RETURN_DURATION_S = 4, 6


def check_delivery(directory, is_control):
    fleet = Fleet(directory, {"a": {"gateway": 5, "robot": 8}}, classes={})
    robots, gateways = fleet.select_nodes("a", "robot"), fleet.select_nodes("a", "gateway")
    for robot in [] if is_control else robots:
        robot.binary = get_released_binary("0865a17")
    with fleet:
        fleet.wait_until_ready()
        delays = []
        for _ in range(MAX_FAULT_COUNT):
            time.sleep(RETURN_DURATION_S)
            leader = fleet.nodes[wait_until(lambda: fleet.get_site("a").get("leader"), "a leader")]
            preferred_pairs = [frozenset(rank_relays(robot, gateways)[:2]) for robot in robots]
            lossy_gateways = collections.Counter(pair for pair in preferred_pairs if leader not in pair).most_common(1)[0][0]
            links = [pair for gateway in lossy_gateways for node in fleet.nodes.values() for pair in ((gateway, node), (node, gateway))]
            fleet.update_links(links, settings=(500, 0))
            delays.append(fleet.measure_delivery("a/orders", os.urandom(PAYLOAD_BYTES), leader, timeout=STALL_DURATION_S))
            if delays[-1] >= STALL_DURATION_S:
                return True, f"a robot still lacks a message after {STALL_DURATION_S} s in fault {len(delays)}"
            fleet.update_links(links, settings=(0, 0))
        return False, f"every robot had each message within {max(delays):.1f} s"


run_scenario(check_delivery)
