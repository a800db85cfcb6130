#!/usr/bin/env python3
"""PROCEDURES-6: `tokens revoke` reports success for text that cannot be a token ID. --control passes the ID."""

import json
import time

from harness import IS_CONTROL, run_test


def check_revocation(fleet):
    fleet.create_fleet([fleet.describe_site("a", ["g0", "g1", "g2"])])
    fleet.start_nodes(*fleet.gateway_names)
    fleet.wait_for_voters("a")
    token = json.loads(fleet.check_command("tokens", "create", "maria", "--dir", fleet.directory, "--action", "admin", "--json", is_quiet=True).stdout)
    arguments = [token["id"]] if IS_CONTROL else ["maria", token["id"].lower(), token["id"][:-1]]
    accepted_arguments = [argument for argument in arguments if fleet.run_command("tokens", "revoke", argument).returncode == 0]
    time.sleep(2)
    status = fleet.call_api("GET", "/v1/sites", token=token["token"])[0]
    return bool(accepted_arguments) and status == 200, f"revoke succeeded for {accepted_arguments}, and the token then got {status}"


run_test(check_revocation)
