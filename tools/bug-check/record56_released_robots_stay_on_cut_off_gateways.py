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
        rankings = {robot: rank_relays(robot, gateways, voters) for robot in robots}
        # If rank_relays differs from the product, the cut misses the robot's gateways, and the bug seems fixed.
        wait_until(lambda: all(robot.call_socket("GET", "/v1/health").body.get("relay") == ranking[0].name for robot, ranking in rankings.items()),
                   "each robot to use the first gateway of rank_relays")
        preferred_sets = [set(ranking[:CUT_GATEWAY_COUNT]) for ranking in rankings.values()]
        cut_gateways = next(preferred for preferred in preferred_sets if 2 * len(preferred & voters) < len(voters))
        fleet.update_links([pair for cut in cut_gateways for other in gateways for pair in ((cut, other), (other, cut))], cut_increment=1)
        delay = fleet.measure_delivery("a/closures", b"closed", next(gateway for gateway in gateways if gateway not in cut_gateways), timeout=2 * MAX_DELAY_S, priority="safety")
        return delay > MAX_DELAY_S, f"the slowest robot waited {delay:.1f} s or more for a safety message"


run_scenario(check_delay)
