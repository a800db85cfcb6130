#!/usr/bin/env python3
"""PROCEDURES-2: an import enrolls its rows and never writes their directories, if one row has a directory without credentials.

--control deletes the whole directory instead of credentials.pem.
"""

import shutil

from harness import IS_CONTROL, run_test


def check_repeated_import(fleet):
    fleet.create_fleet([fleet.describe_site("a", ["g0", "g1", "g2"], ["r1"])])
    fleet.start_nodes(*fleet.gateway_names)
    fleet.wait_for_voters("a")
    if IS_CONTROL:
        shutil.rmtree(fleet.get_node_directory("r1"))
    else:
        (fleet.get_node_directory("r1") / "credentials.pem").unlink()  # As docs/operate/security.md: Secrets recommends.
    fleet.check_command("members", "remove", "r1", "--off-site")
    path = fleet.root / "devices.csv"
    path.write_text("name,class,zone\nr1,robot,z1\nr2,robot,z1\nr3,robot,z1\n")
    exit_codes = [fleet.run_command("members", "import", path, "--dir", fleet.directory, *flags).returncode for flags in (["--dry-run"], [], [])]
    enrolled_names = [member["name"] for member in fleet.call_api("GET", "/v1/members", selector="class=robot")[1]["members"]]
    missing_names = [name for name in enrolled_names if not (fleet.get_node_directory(name) / "credentials.pem").exists()]
    return bool(missing_names), f"the dry run and two imports exited with {exit_codes}; enrolled without credentials: {missing_names}"


run_test(check_repeated_import)
