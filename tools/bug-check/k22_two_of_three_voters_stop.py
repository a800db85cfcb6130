#!/usr/bin/env python3
"""K22: the ledger stops although 2 of 3 voters run. Trigger: one voter restarts during another's outage."""

import time

from cluster import Fleet, run_scenario


def check_availability(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3, "robot": 1}}) as fleet:
        fleet.wait_until_ready()
        failed, restarted, healthy = fleet.select_nodes(node_class="gateway")
        failed.kill_process()
        if not is_control:
            restarted.kill_process()
            restarted.start_process()
        time.sleep(20)
        response = fleet.call_api("PUT", "/v1/sites/a/zones/z0/closures/door", gateway=healthy, timeout=20)
        return response.status != 202, f"after 20 s with 2 of 3 voters running, a close returns {response.status}"


run_scenario(check_availability)
