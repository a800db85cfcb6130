#!/usr/bin/env python3
"""record5-6: robots rotate slowly among gateways that are cut off from the ledger. Trigger: they run 0865a17."""

import time

from cluster import Fleet, get_released_binary, rank_relays, run_scenario, wait_until

MAX_DELAY_S, SETTLE_DURATION_S, CUT_GATEWAY_COUNT = 2, 2, 4


def check_delay(directory, is_control):
    fleet = Fleet(directory, {"a": {"gateway": 9, "robot": 4}}, classes={})
    robots, gateways = fleet.select_nodes("a", "robot"), fleet.select_nodes("a", "gateway")
    for robot in [] if is_control else robots:
        robot.binary = get_released_binary("0865a17")
    with fleet:
        fleet.wait_until_ready()
        time.sleep(SETTLE_DURATION_S)
        site = wait_until(lambda: (state := fleet.get_site("a")).get("leader") and state, "a leader")
        voters = {fleet.nodes[voter["name"]] for voter in site["voters"]}
        preferred_sets = [set(rank_relays(robot, gateways)[:CUT_GATEWAY_COUNT]) for robot in robots]
        cut_gateways = next(preferred for preferred in preferred_sets if 2 * len(preferred & voters) < len(voters))
        fleet.update_links([pair for cut in cut_gateways for other in gateways for pair in ((cut, other), (other, cut))], cut_increment=1)
        delay = fleet.measure_delivery("a/closures", b"closed", next(gateway for gateway in gateways if gateway not in cut_gateways), timeout=2 * MAX_DELAY_S, priority="safety")
        return delay > MAX_DELAY_S, f"the slowest robot waited {delay:.1f} s or more for a safety message"


run_scenario(check_delay)
