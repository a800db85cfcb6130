#!/usr/bin/env python3
"""PROCEDURES-11: the documented transfer overwrites a device's only private key if the fleet directory has no copy.

--control keeps the copy.
"""

import shutil
import subprocess

from harness import BINARY, IS_CONTROL, run_test


def check_transfer_without_key(fleet):
    fleet.create_fleet([fleet.describe_site("a", ["a0", "a1", "a2"], ["r2"]), fleet.describe_site("b", ["b0", "b1", "b2"])])
    fleet.start_nodes(*fleet.gateway_names)
    fleet.wait_for_voters("a", "b")
    node_directory, device_directory = fleet.get_node_directory("r2"), fleet.root / "device"
    shutil.copytree(node_directory, device_directory)
    if not IS_CONTROL:
        (node_directory / "credentials.pem").unlink()  # As docs/operate/security.md: Secrets recommends.
    if fleet.run_command("members", "transfer", "r2", "--site", "b", "--dir", fleet.directory).returncode != 0:
        return False, "the transfer was refused"
    shutil.copytree(node_directory, device_directory, dirs_exist_ok=True)
    try:
        result = subprocess.run([BINARY, "node", "--config", device_directory / "node.yaml"], capture_output=True, text=True, timeout=3)
    except subprocess.TimeoutExpired:
        return False, "the transferred node runs"
    has_key = any(b"KERNWICK PRIVATE KEY" in path.read_bytes() for path in device_directory.iterdir() if path.is_file())
    return not has_key, f"the device still has its key: {has_key}; {result.stderr.strip()}"


run_test(check_transfer_without_key)
