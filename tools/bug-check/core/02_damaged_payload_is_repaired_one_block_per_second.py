#!/usr/bin/env python3
"""CORE-2 (I1, B8): a gateway repairs a damaged payload at 64 KiB/s, and a healthy device on it waits until the message expires.

Trigger: 32 blocks of one retained 4 MiB patch are damaged on the disk of one running gateway. Both other gateways have intact copies.
"""

import os
import time

from cluster import Fleet, run_scenario

MIB = 1 << 20


def check_delivery(directory, is_control):
    with Fleet(directory, {"a": {"gateway": 3, "scanner": 2}}) as fleet:
        fleet.wait_until_ready()
        scanner = fleet.nodes["a-scanner0"]
        time.sleep(12)  # The scanner returns to its preferred gateway.
        gateway = fleet.nodes[scanner.call_socket("GET", "/v1/health").body["relay"]]
        fleet.nodes["a-scanner1"].kill_process()
        patch = os.urandom(4 * MIB)
        # The 13 later payloads evict the patch from the cache of 48 MiB.
        for payload in [patch] + [os.urandom(4 * MIB) for _ in range(13)]:
            assert fleet.publish_message("a/maps", "name=a-scanner1", payload, content_type="application/octet-stream").status == 202
        time.sleep(3)
        if not is_control:
            markers = [patch[offset:offset + 32] for offset in range(MIB + 1000, 3 * MIB, 64 << 10)]
            damaged_count = 0
            for path in gateway.data_directory.glob("payload-*.log"):
                data = path.read_bytes()
                with open(path, "r+b") as file:
                    for offset in filter(lambda offset: offset >= 0, map(data.find, markers)):
                        os.pwrite(file.fileno(), bytes(32), offset)
                        damaged_count += 1
            assert damaged_count >= 30, damaged_count
        start = time.monotonic()
        patch_id = fleet.publish_message("a/maps", "name=a-scanner0", patch, content_type="application/octet-stream", retention="20s").body["id"]
        closure = fleet.publish_message("a/maps", "name=a-scanner0", priority="safety", wait="35s")
        duration = time.monotonic() - start
        outcome = fleet.call_until_definite("GET", f"/v1/messages/{patch_id}").body["outcome"]
        relay = scanner.call_socket("GET", "/v1/health").body["relay"]
        return duration > 5, f"patch {outcome}; closure {closure.body['outcome']} after {duration:.1f} s; the scanner's relay was {gateway.name} and is {relay}"


run_scenario(check_delivery)
