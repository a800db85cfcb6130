#!/usr/bin/env python3
"""K8: two ledgers serve one site. Trigger: a forced recovery on a cut-off gateway while the other two voters run."""

import time

from cluster import Fleet, run_scenario


def check_fork(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3, "robot": 1}}) as fleet:
        fleet.wait_until_ready()
        isolated, *majority = fleet.select_nodes(node_class="gateway")
        with fleet.cut_links([isolated]):
            time.sleep(3)
            if not is_control:
                print(fleet.run_command("sites", "recover", "a", "--accept-data-loss", gateways=[isolated]).stdout)
            assert fleet.call_until_definite("PUT", "/v1/sites/a/zones/z0/closures/door", gateways=majority).status == 202
            response = fleet.call_api("GET", "/v1/sites/a/zones/z0/clearance", gateway=isolated, timeout=20)
        holders = [holder["name"] for holder in response.body.get("holders", [])]
        return "clear" in response.body and "door" not in holders, f"after the close by door, the cut-off gateway answers {response.status} with the holders {holders}"


run_scenario(check_fork)
