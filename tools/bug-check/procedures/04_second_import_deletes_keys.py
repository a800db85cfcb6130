#!/usr/bin/env python3
"""PROCEDURES-4: an import for another site deletes the seed of an import whose outcome is unknown. --control omits the second import."""

import signal
import time

from harness import IS_CONTROL, HarnessError, run_test


def import_robot(fleet, site, gateway):
    path = fleet.root / f"{site}.csv"
    path.write_text(f"name,class,site,zone\nrobot-{site},robot,{site},z1\n")
    return fleet.run_command("members", "import", path, "--dir", fleet.directory, "--timeout", "8s", gateways=[gateway]).returncode


def check_interleaved_imports(fleet):
    fleet.create_fleet([fleet.describe_site("a", ["a0", "a1", "a2"]), fleet.describe_site("b", ["b0", "b1", "b2"])])
    fleet.start_nodes(*fleet.gateway_names)
    fleet.wait_for_voters("a", "b")
    time.sleep(3)
    leader = fleet.get_site("a")["leader"]
    followers = [name for name in ("a0", "a1", "a2") if name != leader]
    for name in followers:
        fleet.signal_node(name, signal.SIGSTOP)
    if import_robot(fleet, "a", leader) == 0:
        raise HarnessError("the import into site a succeeded without a quorum")
    if not IS_CONTROL and import_robot(fleet, "b", "b0") != 0:
        raise HarnessError("the import into site b failed")
    for name in followers:
        fleet.signal_node(name, signal.SIGCONT)
    fleet.wait_for_voters("a")
    time.sleep(2)
    exit_code = import_robot(fleet, "a", leader)
    has_credentials = (fleet.get_node_directory("robot-a") / "credentials.pem").exists()
    return not has_credentials, f"the repeated import exited with {exit_code}; robot-a has credentials: {has_credentials}"


run_test(check_interleaved_imports)
