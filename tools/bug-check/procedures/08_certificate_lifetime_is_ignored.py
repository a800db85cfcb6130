#!/usr/bin/env python3
"""PROCEDURES-8: `sites add` ignores the certificate_lifetime of its file and of the fleet. --control passes --lifetime."""

import re
import time

from harness import IS_CONTROL, run_test


def get_remaining_days(fleet, gateway):
    metrics = fleet.call_api("GET", "/metrics", gateway=gateway)[1]
    return round((float(re.search(r'certificate="node"\} (\S+)', metrics)[1]) - time.time()) / 86400)


def check_certificate_lifetime(fleet):
    fleet.create_fleet([fleet.describe_site("a", ["a0", "a1", "a2"])], certificate_lifetime="2160h")
    fleet.start_nodes(*fleet.gateway_names)
    fleet.wait_for_voters("a")
    path = fleet.write_fleet_file("b.yaml", [fleet.describe_site("b", ["b0", "b1", "b2"])], certificate_lifetime="2160h")
    fleet.check_command("sites", "add", "b", path, "--dir", fleet.directory, *(["--lifetime", "2160h"] if IS_CONTROL else []))
    fleet.start_nodes("b0", "b1", "b2")
    fleet.wait_for_nodes("b0")
    day_counts = [get_remaining_days(fleet, gateway) for gateway in ("a0", "b0")]
    return day_counts[1] != 90, f"both files state 90 days; the certificates of sites a and b last {day_counts} days"


run_test(check_certificate_lifetime)
