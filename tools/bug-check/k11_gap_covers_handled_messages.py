#!/usr/bin/env python3
"""K11: a gap notice covers messages that the application has handled. Trigger: a cold start after their history has ended."""

import time

from cluster import Fleet, advance_cursor, run_scenario, wait_until


def check_gaps(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3, "robot": 1}}, limits={"history": "2s"}) as fleet:
        fleet.wait_until_ready()
        robot, cursor, gateways = fleet.nodes["a-robot0"], "", [] if is_control else fleet.select_nodes(node_class="gateway")

        def publish_until_purged():
            message_id = fleet.publish_message("a/operations", "class=robot", retention="3s").body["id"]
            wait_until(lambda: fleet.call_api("GET", f"/v1/messages/{message_id}").status == 410, "the purge")

        publish_until_purged()
        cursor = advance_cursor(cursor, handled := next(robot.stream_entries(timeout=10)))
        assert not handled.get("gap"), handled
        for node in [robot, *gateways]:
            node.kill_process()
        for node in gateways:
            node.start_process()
        fleet.wait_for_voters()
        fleet.publish_message("a/operations", "class=robot")
        publish_until_purged()
        robot.start_process()
        fleet.wait_until_ready()
        time.sleep(1)
        gaps = [(entry["first_sequence"], entry["last_sequence"]) for entry in robot.stream_entries(cursor, 3) if entry.get("gap")]
        return any(first == 1 for first, _ in gaps), f"the application has handled sequence 1, and gets the gaps {gaps}"


run_scenario(check_gaps)
