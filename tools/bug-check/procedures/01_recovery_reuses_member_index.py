#!/usr/bin/env python3
"""PROCEDURES-1: after a forced recovery that loses an import of over 256 members, a new member inherits another's receipt.

--control keeps site b reachable during the recovery. --small imports 3 members, and checks only the recorded name.
"""

import signal
import sys
import time

from harness import IS_CONTROL, HarnessError, log_step, run_test, wait_until

ROW_COUNT = 3 if "--small" in sys.argv else 257


def check_receipt_after_recovery(fleet):
    remote_gateways, recipient = ["b0", "b1", "b2"], f"r{ROW_COUNT}"
    fleet.create_fleet([fleet.describe_site("a", ["a0", "a1", "a2"]), fleet.describe_site("b", remote_gateways)])
    fleet.start_nodes(*fleet.gateway_names)
    fleet.wait_for_voters("a", "b")
    fleet.stop_node("a2")
    path = fleet.root / "devices.csv"
    path.write_text("name,class,site,zone\n" + "".join(f"r{number},robot,a,z1\n" for number in range(1, ROW_COUNT + 1)))
    fleet.check_command("members", "import", path, "--dir", fleet.directory)
    fleet.start_nodes(recipient)
    fleet.wait_for_nodes(recipient)
    time.sleep(2)
    status, message = fleet.publish_message("b/safety", f"name={recipient}", gateway="b0", priority="safety", wait="15s")
    if status != 200:
        raise HarnessError(f"the publish returned {status} {message}")

    for name in ("a0", "a1", recipient):
        fleet.kill_node(name)
    paused_gateways = [] if IS_CONTROL else remote_gateways
    for name in paused_gateways:
        fleet.signal_node(name, signal.SIGSTOP)
    fleet.start_nodes("a2")
    time.sleep(6)
    fleet.check_command("sites", "recover", "a", "--accept-data-loss", gateways=["a2"])
    for name in paused_gateways:
        fleet.signal_node(name, signal.SIGCONT)
    fleet.wait_for_voters("a", "b", gateway="b0")
    fleet.check_command("members", "enroll", "never-started", "--site", "a", "--class", "robot", "--zone", "z1", "--dir", fleet.directory)
    wait_until(lambda: fleet.call_api("GET", "/v1/members/never-started", gateway="b0")[0] == 200, "site b to have the new roster")
    time.sleep(2)

    peers = [(peer["name"], peer["state"]) for peer in fleet.call_api("GET", f"/v1/messages/{message['id']}/peers", gateway="b0")[1]["peers"]]
    exit_code, events = fleet.export_audit("--message", message["id"], "--kind", "receipt", gateways=["b0"])
    audited_names = [name for event in events if event.get("state") == "delivered" for name in event["members"]]
    log_step("audit export exited with", exit_code)
    return peers != [(recipient, "delivered")] or audited_names != [recipient], f"{recipient} confirmed; the peers are {peers}, and the audit log names {audited_names}"


run_test(check_receipt_after_recovery)
