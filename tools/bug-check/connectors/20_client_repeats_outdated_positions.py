#!/usr/bin/env python3
"""Z5, Z6, B10: a zone is not clear while an unconfirmed robot is in it.

A feed loses its network during the report "s00-r0 is in z1", which fails after 1 s. The position lapses, and z0 is closed. When the network
returns, the feed's only call reports the robot, which has never confirmed, in z0. The Go client first sends the failed report again.
--control omits the failed report.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL, ClientDriver, Fleet, run_scenario, wait_until
from tcp_proxy import TcpProxy

ONE_WAY_DELAY = 0.01


def check_clearance():
    with Fleet(sites={"s00": (3, 1)}, starts_robots=False) as fleet:
        proxy = TcpProxy(fleet.gateways, ONE_WAY_DELAY)
        driver = ClientDriver(fleet, proxy.urls)

        def report_position(zone, timeout=20):
            return driver.execute_command("positions", timeout, Positions={"positions": {"s00-r0": [zone]}, "ttl": "5s"})[0]

        def get_cause():
            return fleet.call_api("GET", "/v1/sites/s00/zones/z0/clearance").body.get("cause")

        time.sleep(3)
        assert report_position("z1") == {}
        proxy.drops_requests = True
        if not IS_CONTROL:
            assert report_position("z1", timeout=1).get("is_outcome_unknown")
        time.sleep(12)
        door = fleet.record_program([fleet.binary, "zones", "close", "s00/z0", "--holder", "door", "--wait", "6s"])
        wait_until(lambda: door.lines and get_cause() == "positions_stale", "a closed zone with lapsed positions")
        time.sleep(1)
        proxy.drops_requests = False
        assert report_position("z0") == {}
        exit_code = door.process.wait(30)
        time.sleep(0.2)
        return exit_code == 0, f"zones close exited with {exit_code}: {[line for _, line in door.lines[1:2]]}"


run_scenario(check_clearance)
