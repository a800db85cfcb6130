#!/usr/bin/env python3
"""REVIEW-1: a robot is handed a message for the lost member whose index it has. Trigger: its relay runs 0865a17."""

from cluster import Fleet, get_released_binary, run_scenario, wait_until


def enroll_robot(fleet, name):
    """Returns the member index."""
    gateways = fleet.select_nodes("b", "gateway")
    result = fleet.run_command("members", "enroll", name, "--site", "b", "--class", "robot", "--zone", "z0", "--dir", fleet.directory, gateways=gateways)
    assert result.returncode == 0, result.stderr
    return fleet.call_until_definite("GET", f"/v1/members/{name}", gateways=gateways).body["index"]


def check_handoffs(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3}, "b": {"gateway": 3, "scanner": 1}}, classes={"scanner": {"relay": True}}) as fleet:
        origins, gateways, relay = fleet.select_nodes("a"), fleet.select_nodes("b", "gateway"), fleet.nodes["b-scanner0"]
        fleet.wait_until_ready()
        relay.kill_process()

        def publish_to_member(name):
            response = fleet.publish_message("a/operator", f"name={name}", name.encode(), gateways=origins[:1], content_type="text/plain", priority="safety")
            assert response.status in (200, 202), response
            return response.body["targets"]["total"] == 1 and response.body["id"]

        lost_index = enroll_robot(fleet, "lost")
        lost_id = wait_until(lambda: publish_to_member("lost"), "a message for the lost member")
        with fleet.cut_links(origins):
            for gateway in gateways:
                gateway.kill_process()
            for gateway in gateways:
                gateway.replace_data()
                gateway.start_process()
            fleet.wait_until_ready()
            assert enroll_robot(fleet, "successor") == lost_index
        successor = fleet.add_node("successor", "b", "robot")
        wait_until(lambda: fleet.call_api("GET", f"/v1/messages/{lost_id}", gateway=origins[0]).body.get("outcome") == "failed", "site a to learn of the replacement")
        assert publish_to_member("successor")
        relay.replace_data()
        if not is_control:
            relay.binary = get_released_binary("0865a17")
        with fleet.cut_links([successor], origins + gateways):
            relay.start_process()
            successor.start_process()

            def list_addressees():
                names = [entry["payload"].decode() for entry in successor.stream_entries() if entry["payload"]]
                return "successor" in names and names

            names = wait_until(list_addressees, "the successor's own message")
        return "lost" in names, f"the successor was handed the messages for {names}"


run_scenario(check_handoffs)
