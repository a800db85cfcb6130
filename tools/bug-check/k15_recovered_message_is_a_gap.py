#!/usr/bin/env python3
"""K15: a retained message becomes a gap notice, and its target stays pending. Trigger: a forced recovery commits the tail of a deposed leader."""

import time

from cluster import Fleet, run_scenario


def check_delivery(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3, "robot": 1}}) as fleet:
        fleet.wait_until_ready()
        leader = fleet.nodes[fleet.get_site("a")["leader"]]
        followers = [node for node in fleet.select_nodes(node_class="gateway") if node is not leader]
        with fleet.cut_links([leader]):
            fleet.call_api("POST", "/v1/messages", {"sender": "a/operations", "to": "class=robot"}, b"recovered", gateway=leader, timeout=2)
            if not is_control:
                assert fleet.publish_message("a/operations", "class=robot", b"lost", gateways=followers, wait="20s").status == 200
            for node in followers:
                node.kill_process()
        result = fleet.run_command("sites", "recover", "a", "--accept-data-loss", gateways=[leader])
        assert result.returncode == 0, result.stderr
        time.sleep(15)
        [status] = fleet.call_until_definite("GET", "/v1/messages", gateways=[leader]).body["messages"]
        entries = [entry.get("reason") or entry["payload"].decode() for entry in fleet.nodes["a-robot0"].stream_entries(timeout=2)]
        return "recovered" not in entries, f"the recovered message is {status['outcome']}, and the robot got {entries}"


run_scenario(check_delivery)
