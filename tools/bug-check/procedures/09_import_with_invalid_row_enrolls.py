#!/usr/bin/env python3
"""PROCEDURES-9: the name of a removed robot that still blocks passes --dry-run, and the import enrolls only part of the file.

--control removes the robot with --off-site.
"""

import shutil
import time

from harness import IS_CONTROL, run_test


def check_partial_import(fleet):
    fleet.create_fleet([fleet.describe_site("a", ["a0", "a1", "a2"]), fleet.describe_site("b", ["b0", "b1", "b2"], ["r2"])])
    fleet.start_nodes(*fleet.gateway_names)
    fleet.wait_for_voters("a", "b")
    fleet.check_command("members", "remove", "r2", *(["--off-site"] if IS_CONTROL else []))
    shutil.rmtree(fleet.get_node_directory("r2"))
    time.sleep(2)
    path = fleet.root / "devices.csv"
    path.write_text("name,class,site,zone\nr1,robot,a,z1\nr2,robot,b,z1\n")
    exit_codes = [fleet.run_command("members", "import", path, "--dir", fleet.directory, *flags).returncode for flags in (["--dry-run"], [])]
    names = [member["name"] for member in fleet.call_api("GET", "/v1/members", selector="class=robot")[1]["members"]]
    return names == ["r1"], f"the dry run and the import exited with {exit_codes}; enrolled: {names}"


run_test(check_partial_import)
