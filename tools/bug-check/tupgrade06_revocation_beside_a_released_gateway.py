#!/usr/bin/env python3
"""tupgrade-06: `tokens revoke` exits with 3 although every gateway refuses the token. Trigger: one of them runs 1fa760ee."""

import pathlib

from cluster import Fleet, get_released_binary, run_scenario, send_request, wait_until


def check_exit_code(directory: pathlib.Path, is_control: bool) -> tuple[bool, str]:
    with Fleet(directory, {"a": {"gateway": 4}}, classes={}, zones=()) as fleet:
        fleet.wait_until_ready()
        gateways = fleet.select_nodes("a", "gateway")
        voter_names = {voter["name"] for voter in wait_until(lambda: fleet.get_site("a").get("voters"), "the voters")}
        voters = [gateway for gateway in gateways if gateway.name in voter_names]
        for gateway in [] if is_control else set(gateways) - set(voters):
            gateway.kill_process()
            gateway.binary = get_released_binary("1fa760ee")
            gateway.start_process()
        created = fleet.run_command("tokens", "create", "reader", "--action", "read", "--dir", fleet.directory, gateways=voters)
        created.check_returncode()
        token = created.stdout.split()[0]

        def has_every_gateway_status(status: int) -> bool:
            return all(send_request(gateway.port, "GET", "/v1/sites/a", headers={"Authorization": f"Bearer {token}"}).status == status for gateway in gateways)

        wait_until(lambda: has_every_gateway_status(200), "every gateway to accept the token")
        fleet.run_command("tokens", "revoke", token, gateways=voters)
        wait_until(lambda: has_every_gateway_status(401), "every gateway to refuse the token")
        exit_code = fleet.run_command("tokens", "revoke", token, gateways=voters).returncode
        return exit_code != 0, f"the revocation exits with {exit_code} after every gateway has stored it"


run_scenario(check_exit_code)
