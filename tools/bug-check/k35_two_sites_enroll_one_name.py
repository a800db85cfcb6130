#!/usr/bin/env python3
"""K35: two sites enroll one name. Trigger: they are cut off from each other."""

import base64
import contextlib
import os

from cluster import Fleet, run_scenario


def check_enrollment(directory, is_control):
    with Fleet(directory, {site: {"gateway": 3, "scanner": 1} for site in "ab"}) as fleet:
        fleet.wait_until_ready()
        with contextlib.nullcontext() if is_control else fleet.cut_links(fleet.select_nodes("b")):
            statuses = [fleet.call_until_definite("POST", f"/v1/sites/{site}/members", gateways=fleet.select_nodes(site, "gateway"),
                                                  body={"name": "spare", "class": "scanner", "public_key": base64.b64encode(os.urandom(32)).decode()}).status for site in "ab"]
        return statuses == [200, 200], f"the two enrollments of one name returned {statuses}"


run_scenario(check_enrollment)
