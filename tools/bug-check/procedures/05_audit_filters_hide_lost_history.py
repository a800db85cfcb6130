#!/usr/bin/env python3
"""PROCEDURES-5: `audit explain --at` and a filtered export answer for a lost period with exit code 0, and omit history_lost.

--control keeps the survivor current, so that the recovery loses nothing.
"""

import datetime
import time

from harness import IS_CONTROL, log_step, run_test


def format_current_time():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def check_audit_of_lost_period(fleet):
    fleet.create_fleet([fleet.describe_site("a", ["g0", "g1", "g2"], ["r0"])], classes={"robot": {"zone_state": True}})
    fleet.start_nodes(*fleet.gateway_names, "r0")
    fleet.wait_for_voters("a")
    fleet.wait_for_nodes("r0")
    fleet.check_command("members", "move", "r0", "--zone", "z1", "--ttl", "5m")
    closure_id = fleet.check_command("zones", "close", "a/z1", "--holder", "door").stdout.split()[1]
    time.sleep(1)
    if not IS_CONTROL:
        fleet.stop_node("g2")
    since = format_current_time()
    fleet.check_command("zones", "release", "a/z1", "--holder", "door", "--closure-id", closure_id)
    time.sleep(1)
    until = format_current_time()
    for name in fleet.list_running_gateways():
        fleet.kill_node(name)
    fleet.start_nodes("g2")
    time.sleep(6)
    fleet.check_command("sites", "recover", "a", "--accept-data-loss")
    fleet.wait_for_voters("a")

    explanation = fleet.run_command("audit", "explain", "a/z1", "--at", until)
    exit_code, events = fleet.export_audit("--since", since, "--until", until)
    kinds = {event["kind"] for event in events}
    log_step("the export of the period exited with", exit_code, "and has", sorted(kinds))
    is_explanation_wrong = explanation.returncode == 0 and "the zone was clear" in explanation.stdout and "history_lost" not in explanation.stdout
    is_loss_unreported = exit_code == 0 and not kinds & {"zone_release", "history_lost"}
    return is_explanation_wrong or is_loss_unreported, f"explain ends with clear for an open zone: {is_explanation_wrong}; the export omits the loss: {is_loss_unreported}"


run_test(check_audit_of_lost_period)
