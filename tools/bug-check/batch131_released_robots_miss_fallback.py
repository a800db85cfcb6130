#!/usr/bin/env python3
"""batch13-1: all relays of a site lose the WAN, and its robots never dial a current fallback. Trigger: they and the relaying scanners run 0865a17."""

import time

from cluster import Fleet, get_released_binary, run_scenario

# Upgraded robots need up to 7 s, which has an expected failure of its own.
STALL_DURATION_S = 12
# During the first boot, a robot can connect to a fallback.
SETTLE_DURATION_S = 6


def check_delivery(directory, is_control):
    fleet = Fleet(directory, {"a": {"gateway": 1, "scanner": 4, "robot": 4}, "b": {"gateway": 3}}, classes={"scanner": {"relay": True}})
    relays, fallbacks = fleet.select_nodes("a", "gateway") + fleet.select_nodes("a", "scanner"), fleet.select_nodes("b")
    for device in [] if is_control else fleet.select_nodes("a", "robot") + fleet.select_nodes("a", "scanner"):
        device.binary = get_released_binary("0865a17")
    with fleet:
        fleet.wait_until_ready()
        fleet.measure_delivery("a/closures", b"before", fallbacks[0], timeout=30, priority="safety")
        time.sleep(SETTLE_DURATION_S)
        with fleet.cut_links(relays, fallbacks):
            delay = fleet.measure_delivery("a/closures", b"during", fallbacks[0], timeout=STALL_DURATION_S, priority="safety")
        if delay >= STALL_DURATION_S:
            return True, f"a robot still lacks a safety message after {STALL_DURATION_S} s"
        return False, f"every robot had the safety message after {delay:.1f} s"


run_scenario(check_delivery)
