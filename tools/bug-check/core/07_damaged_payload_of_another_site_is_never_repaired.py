#!/usr/bin/env python3
"""CORE-7 (D14, I2): a site's only gateway never repairs a damaged payload of another site, so a returning device never gets it.

Trigger: one byte of a patch from site b is damaged on the gateway of site c, which borrows its voters from site a. The gateway
restarts, and finds the damage 30 s later. The scanner then returns.
"""

import os
import time

from cluster import Fleet, run_scenario, wait_until


def check_delivery(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3}, "b": {"gateway": 3}, "c": {"gateway": 1, "scanner": 1}}) as fleet:
        fleet.wait_until_ready()
        gateway, scanner = fleet.select_nodes("c")
        assert fleet.call_until_definite("PUT", "/v1/sites/c/voters", body={"voters": ["c-gateway0", "a-gateway0", "a-gateway1"]}).status == 200
        scanner.kill_process()
        patches = [os.urandom(4 << 20) for _ in range(5)]
        ids = [fleet.publish_message("b/maps", "name=c-scanner0", patch, gateways=fleet.select_nodes("b")).body["id"] for patch in patches]
        path = wait_until(lambda: sorted(gateway.data_directory.glob("payload-*.index")), "an indexed segment")[0].with_suffix("")
        time.sleep(2)
        gateway.kill_process()
        if not is_control:
            data = bytearray(path.read_bytes())
            data[data.index(patches[0][1000:1032])] ^= 1
            path.write_bytes(data)
        gateway.start_process()
        time.sleep(34)
        assert is_control or "corrupt" in (gateway.directory / "log").read_text()
        scanner.start_process()
        response = fleet.publish_message("b/maps", "name=c-scanner0", gateways=fleet.select_nodes("b"), priority="safety", wait="35s")
        peer = fleet.call_until_definite("GET", f"/v1/messages/{ids[0]}/peers").body["peers"][0]
        return response.status != 200, f"the patch is {peer['state']} ({peer.get('cause')}); a later safety message is {response.body['outcome']} after {response.end - response.start:.1f} s"


run_scenario(check_delivery)
