#!/usr/bin/env python3
"""K21: a site accepts no new sender although every message is purged. Trigger: 4,096 generated sender names."""

import concurrent.futures

from cluster import Fleet, run_scenario, wait_until


def check_capacity(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3, "scanner": 1}}, limits={"history": "2s"}) as fleet, concurrent.futures.ThreadPoolExecutor(32) as pool:
        fleet.wait_until_ready()

        def publish_order(name):
            return fleet.publish_message(f"a/order-{name}", "class=scanner", priority="safety", retention="1s")

        last_id = list(pool.map(publish_order, [index % 10 if is_control else index for index in range(4096)]))[4000].body["id"]
        wait_until(lambda: fleet.call_api("GET", f"/v1/messages/{last_id}").status == 410 and fleet.call_api("GET", "/v1/messages").body.get("messages") == [], "the purge")
        response = publish_order("new")
        return response.status == 507, f"with no message left, a safety publish of a new sender returns {response.status}"


run_scenario(check_capacity)
