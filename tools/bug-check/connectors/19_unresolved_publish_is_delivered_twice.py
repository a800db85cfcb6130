#!/usr/bin/env python3
"""B7, O1, H29: one call of Client.Publish gives the application at most one message.

Trigger: the answer to a publish is lost, and the sender's next publish follows after that message's retention and history.
The script shortens both. --control makes the next publish before the history ends.
"""

import base64
import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, ClientDriver, Fleet, run_scenario, wait_until
from tcp_proxy import TcpProxy


def check_exactly_once():
    with Fleet(sites={"s00": (3, 1)}, limits={"history": "1m" if IS_CONTROL else "5s"}, starts_robots=False) as fleet:
        output_directory = fleet.directory / "output"
        fleet.robots[0].start_process([fleet.binary, "receive", "--output-directory", output_directory])
        proxy = TcpProxy(fleet.gateways)
        driver = ClientDriver(fleet, proxy.urls)

        def publish_text(text, timeout=20):
            return driver.publish_message(timeout, Sender="s00/orders", To="class=robot", Retention=10_000_000_000, Payload=base64.b64encode(text.encode()).decode())

        def read_files():
            return [path.read_text() for path in sorted(output_directory.glob("*.bin"))]

        assert "id" in publish_text("order 1")
        wait_until(read_files, "the first file")
        proxy.drops_responses = True
        result = publish_text("order 2", timeout=2)
        assert result.get("is_outcome_unknown"), result
        proxy.drops_responses = False
        wait_until(lambda: "order 2" in read_files(), "the second file")
        message_id = fleet.call_api("GET", "/v1/messages?sender=s00/orders").body["messages"][0]["id"]
        if not IS_CONTROL:
            wait_until(lambda: fleet.call_api("GET", f"/v1/messages/{message_id}").status == 410, f"the purge of {message_id}", 80)
        result = publish_text("order 3")
        if "id" in result:
            wait_until(lambda: "order 3" in read_files(), "the last file")
        return read_files().count("order 2") > 1, f"3 calls of Publish gave the files {read_files()}; the last call returned {result}"


run_scenario(check_exactly_once)
