#!/usr/bin/env python3
"""OPERATOR-6: a relaying scanner crashes when a stale gateway's list omits the fallback that it uses. Trigger: the scanner runs 0865a17."""

import base64
import os
import time

from cluster import Fleet, get_released_binary, run_scenario, wait_until

GOSSIP_DURATION_S, OBSERVATION_DURATION_S = 3, 15


def check_scanner(directory, is_control):
    fleet = Fleet(directory, {"a": {"gateway": 3, "scanner": 1}, "b": {"gateway": 1}, "c": {"gateway": 3}}, classes={"scanner": {"relay": True}})
    scanner, stale_gateway, fallback = fleet.nodes["a-scanner0"], fleet.nodes["a-gateway2"], fleet.nodes["c-gateway1"]
    gateways = fleet.select_nodes(node_class="gateway")
    if not is_control:
        scanner.binary = get_released_binary("0865a17")

    def get_staleness_ms(node):
        return node.call_socket("GET", "/v1/health").body["staleness_ms"]

    with fleet:
        fleet.wait_until_ready()
        fleet.update_links([(gateway, scanner) for gateway in gateways if gateway not in (stale_gateway, fallback)], cut_increment=1)
        with fleet.cut_links([scanner], [stale_gateway]):
            time.sleep(GOSSIP_DURATION_S)
            wait_until(lambda: get_staleness_ms(scanner) < 1000, f"the scanner to be current through {fallback.name}")
            response = fleet.call_until_definite("POST", "/v1/sites/b/members", gateways=fleet.select_nodes("b"), body={
                "name": "b-gateway1", "class": "gateway", "role": "gateway", "address": f"127.0.0.1:{fleet.public_ports[-1]}",
                "bytes_per_second": 125_000_000, "public_key": base64.b64encode(os.urandom(32)).decode()})
            assert response.status == 200, response
            time.sleep(GOSSIP_DURATION_S)
            fleet.update_links([pair for gateway in gateways for pair in ((gateway, stale_gateway), (stale_gateway, gateway))], cut_increment=1)
            wait_until(lambda: get_staleness_ms(stale_gateway) > 3000, f"{stale_gateway.name} to be stale")
        deadline = time.monotonic() + OBSERVATION_DURATION_S
        while time.monotonic() < deadline and scanner.process.poll() is None:
            time.sleep(0.1)
        if scanner.process.poll() is None:
            return False, "the scanner runs"
        log = (scanner.directory / "log").read_text()
        assert "updateReturnTimer" in log, log
        return True, "the scanner panicked in updateReturnTimer"


run_scenario(check_scanner)
