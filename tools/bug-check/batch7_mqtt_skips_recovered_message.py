#!/usr/bin/env python3
"""batch7-5: a message that an MQTT consumer skips is applied. Trigger: lost history recovers it behind the consumer's position, and the node is wiped."""

import contextlib
import os
import shutil
import subprocess
import threading
import time

from cluster import Fleet, run_scenario, wait_until


def consume_entries(subscriber, handled):
    """Follows the manual: skips an entry that is not above the position, and acknowledges every entry."""
    last_position = (0, 0)
    for line in subscriber.stdout:
        ack_topic, property_text, payload = line.rstrip().split("|", 2)
        properties = dict(field.split(":", 1) for field in property_text.split())
        if "sequence" in properties:
            if (position := (int(properties["epoch"]), int(properties["sequence"]))) > last_position:
                last_position = position
                handled.append(payload)
            subprocess.run(["mosquitto_pub", "-h", "127.0.0.1", "-t", ack_topic, "-m", properties["id"]], stderr=subprocess.DEVNULL)


def check_receipt(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3, "robot": 1}}) as fleet, contextlib.ExitStack() as stack:
        def start_program(*arguments):
            process = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
            stack.callback(process.kill)
            time.sleep(1)
            assert process.poll() is None, f"{arguments[0]} has exited"
            return process

        fleet.wait_until_ready()
        robot, handled = fleet.nodes["a-robot0"], []
        start_program(shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin"))
        subscriber = start_program("mosquitto_sub", "-h", "127.0.0.1", "-V", "5", "-t", "kernwick/#", "-T", "kernwick/+/zones", "-F", "%R|%P|%p")
        threading.Thread(target=consume_entries, args=(subscriber, handled), daemon=True).start()
        start_program(fleet.binary, "bridge", "mqtt", "--config", robot.directory / "node.yaml", "--broker", "127.0.0.1:1883")
        leader = fleet.nodes[fleet.get_site("a")["leader"]]
        followers = [node for node in fleet.select_nodes(node_class="gateway") if node is not leader]
        with fleet.cut_links([leader]):
            fleet.call_api("POST", "/v1/messages", {"sender": "a/operations", "to": "class=robot"}, b"recovered", gateway=leader, timeout=2)
            if not is_control:
                fleet.publish_message("a/operations", "class=robot", b"lost", gateways=followers)
                wait_until(lambda: "lost" in handled, "the consumer has the lost message")
            for node in [*followers, robot]:
                node.kill_process()
        result = fleet.run_command("sites", "recover", "a", "--accept-data-loss", gateways=[leader])
        assert result.returncode == 0, result.stderr
        robot.replace_data()
        robot.start_process()
        time.sleep(12)
        [status] = fleet.call_until_definite("GET", "/v1/messages", gateways=[leader]).body["messages"]
        [peer] = fleet.call_until_definite("GET", f"/v1/messages/{status['id']}/peers", gateways=[leader]).body["peers"]
        return peer["applied"] and "recovered" not in handled, f"the recovered message has applied={peer['applied']}, and the consumer handled {handled}"


run_scenario(check_receipt)
