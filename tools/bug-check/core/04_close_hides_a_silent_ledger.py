#!/usr/bin/env python3
"""CORE-4 (Z10): a close whose ledger stops answering during its wait reports neither `silence` nor `released`.

Trigger: the gateway is cut off 1 s into a wait of 15 s. An administrator then releases the closure through another gateway.
"""

import concurrent.futures
import contextlib
import time

from cluster import Fleet, run_scenario


def check_close(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3, "robot": 1}}) as fleet, concurrent.futures.ThreadPoolExecutor() as executor:
        fleet.wait_until_ready()
        fleet.call_until_definite("PUT", "/v1/sites/a/positions", body={"positions": {"a-robot0": ["z0"]}, "ttl": "10m"})
        fleet.nodes["a-robot0"].pause_process()
        gateway, *others = fleet.select_nodes(node_class="gateway")
        path = "/v1/sites/a/zones/z0"
        close = executor.submit(fleet.call_api, "PUT", f"{path}/closures/door", {"wait": "15s"}, gateway=gateway, timeout=30)
        time.sleep(1)
        with contextlib.nullcontext() if is_control else fleet.cut_links([gateway]):
            closure_id = fleet.call_until_definite("GET", f"{path}/clearance", gateways=others).body["holders"][0]["closure_id"]
            assert fleet.call_until_definite("DELETE", f"{path}/closures/door", {"closure_id": closure_id}, gateways=others).status == 200
            response = close.result()
        holders = [holder["name"] for holder in response.body.get("holders", [])]
        return response.body.get("cause") not in ("silence", "released", "open"), f"status={response.status} cause={response.body.get('cause')} holders={holders}; the zone is open"


run_scenario(check_close)
