#!/usr/bin/env python3
"""Changes voters under load while gateways lose their unsynced writes, and checks the record. Needs root. Usage: power_load.py SEED SECONDS"""

import fcntl
import os
import random
import re
import shutil
import struct
import subprocess
import sys
import time

from harness import BINARY, HarnessError, log_step, run_test
from workload import Workload

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
generator = random.Random(SEED)


def shut_down_file_system(mount_point):
    if not os.path.ismount(mount_point):
        raise HarnessError(f"{mount_point} is not a mount point")
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def run_procedures(fleet, image, mount_point):
    gateways, robots = [f"a{index}" for index in range(6)], ["r0", "r1", "late"]
    fleet.create_fleet([fleet.describe_site("a", gateways, robots)], limits={"max_message_memory": "8MiB"})
    for name in gateways:
        path = fleet.get_node_directory(name) / "node.yaml"
        path.write_text(re.sub(r"(?m)^data_directory:.*\n", "", path.read_text()) + f"data_directory: {mount_point / name}\n")
    fleet.start_nodes(*gateways)
    fleet.start_nodes("r0", "r1", flags=())
    fleet.wait_for_voters("a")
    workload = Workload(fleet)
    workload.robots = {"a": robots}
    for name in robots:
        workload.start_thread(workload.run_application, name, is_joined=False)
    workload.start_thread(workload.run_feed, "a")
    workload.start_thread(workload.run_door, "a")
    workload.start_thread(lambda: workload.run_publisher("a/normal", "class=robot", 0.02))
    workload.start_thread(lambda: workload.run_publisher("a/safety", "class=robot", 0.2, priority="safety", subject="z1"))
    workload.start_thread(lambda: workload.run_publisher("a/bulk", "class=robot", 0.3, sizes=(5_000, 30_000, 200_000), priority="bulk", subject="map"))
    deadline, power_loss_count = time.monotonic() + DURATION, 0
    try:
        while time.monotonic() < deadline:
            time.sleep(generator.uniform(1, 4))
            arguments = ["sites", "set-voters", "a", *generator.sample(gateways, generator.choice([3, 3, 3, 4, 5]))]
            process = subprocess.Popen([BINARY, *arguments], env=fleet.build_environment(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            try:
                process.wait(generator.choice([0.05, 0.1, 0.2, 0.4, 0.8, 20]))
            except subprocess.TimeoutExpired:
                pass
            shut_down_file_system(mount_point)
            process.kill()
            time.sleep(generator.choice([0, 0, 1]))
            for name in gateways:
                fleet.kill_node(name)
            subprocess.run(["umount", mount_point], check=True)
            subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
            wiped_name = generator.choice(gateways) if SEED % 2 else None
            if wiped_name:
                shutil.rmtree(mount_point / wiped_name)
            log_step(*arguments, "exit code", process.wait(), "wiped", wiped_name)
            power_loss_count += 1
            fleet.start_nodes(*gateways)
            fleet.wait_for_voters("a")
    except HarnessError as error:
        for name in gateways:
            fleet.run_command("sites", gateways=[name])
        return True, f"a procedure did not end: {error}"
    workload.stop_publishing()
    fleet.start_nodes("late", flags=())
    violations = workload.check_record()
    print("\n".join(violation[:500] for violation in violations[:8]))
    return bool(violations), f"{len(violations)} violations after {power_loss_count} power losses with seed {SEED}"


def run_on_image(fleet):
    image, mount_point = fleet.root / "disk.img", fleet.root / "disk"
    mount_point.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "2500M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    try:
        return run_procedures(fleet, image, mount_point)
    finally:
        for name in list(fleet.processes):
            fleet.kill_node(name)
        subprocess.run(["umount", mount_point])


run_test(run_on_image)
