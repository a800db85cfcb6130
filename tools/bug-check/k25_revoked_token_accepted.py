#!/usr/bin/env python3
"""K25: a gateway accepts a revoked token. Trigger: its site is cut off at the revocation."""

import contextlib
import time

from cluster import Fleet, run_scenario


def check_revocation(directory, is_control):
    with Fleet(directory, {site: {"gateway": 3, "scanner": 1} for site in "ab"}) as fleet:
        fleet.wait_until_ready()
        token = fleet.run_command("tokens", "create", "reader", "--dir", fleet.directory, "--action", "read").stdout.strip()

        def get_status_code():
            return fleet.call_api("GET", "/v1/sites/b/zones", headers={"Authorization": f"Bearer {token}"}, gateway=fleet.nodes["b-gateway0"]).status

        assert get_status_code() == 200, "the new token is rejected"
        with contextlib.nullcontext() if is_control else fleet.cut_links(fleet.select_nodes("b")):
            result = fleet.run_command("tokens", "revoke", token, gateways=fleet.select_nodes("a", "gateway"))
            time.sleep(5)
            status_code = get_status_code()
        assert result.returncode == (0 if is_control else 3), f"tokens revoke exited with {result.returncode}: {result.stderr}"
        return status_code == 200, f"tokens revoke exited with {result.returncode}, and 5 s later site b answers {status_code}"


run_scenario(check_revocation)
