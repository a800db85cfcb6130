#!/usr/bin/env python3
"""admin-9: a ledger stays down after a restart of all gateways. Trigger: a leader of 77f2f04 had added a paused voter."""

import contextlib

from cluster import Fleet, get_released_binary, run_scenario, wait_until

RESUMPTION_TIMEOUT_S = 20


def check_resumption(directory, is_control):
    fleet = Fleet(directory, {"a": {"gateway": 4}}, classes={})
    gateways = fleet.select_nodes()
    for gateway in [] if is_control else gateways:
        gateway.binary = get_released_binary("77f2f04")
    with fleet:
        fleet.wait_until_ready()
        site = wait_until(lambda: (state := fleet.get_site("a")).get("leader") and state, "a leader")
        leader, voters = fleet.nodes[site["leader"]], [fleet.nodes[voter["name"]] for voter in site["voters"]]
        leaving = [voter for voter in voters if voter != leader][-1]
        next(gateway for gateway in gateways if gateway not in voters).pause_process()
        fleet.call_api("PUT", "/v1/sites/a/voters", body={"voters": [gateway.name for gateway in gateways if gateway != leaving]}, gateway=leader, timeout=3)
        for gateway in gateways:
            gateway.kill_process()
        for gateway in gateways:
            gateway.binary = fleet.binary
            gateway.start_process()
        with contextlib.suppress(TimeoutError):
            fleet.wait_for_voters(timeout=RESUMPTION_TIMEOUT_S)
            return False, "the ledger has resumed"
        assert all(gateway.process.poll() is None for gateway in gateways), "a gateway has exited"
        return True, f"the ledger has not resumed after {RESUMPTION_TIMEOUT_S} s, although every gateway runs"


run_scenario(check_resumption)
