"""Workloads for `ready` and staleness, with one socket device in each site."""

import contextlib
import random
import signal
import time

from restart_probe import read_incarnation
from socket_device import MONITOR_CLASS, SocketDevice
from workloads import LONG_RETENTION

READY_TIMEOUT = 40
ROSTER_GOSSIP_TIME = 2


@contextlib.contextmanager
def start_socket_devices(cluster, history):
    """Enrolls and runs the devices, with wire formats 1 and 2 in turn."""
    with contextlib.ExitStack() as stack:
        devices = []
        for index, site in enumerate(sorted({node["site"] for node in cluster["nodes"]})):
            device = SocketDevice(cluster, history, site, "1,2" if index % 2 else "1")
            device.start_process()
            stack.callback(device.kill_process)
            wait_until_ready(device)
            devices.append(device)
        time.sleep(ROSTER_GOSSIP_TIME)
        yield devices


def wait_until_ready(device):
    deadline = time.monotonic() + READY_TIMEOUT
    while not device.read_health():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{device.name} is not ready after {READY_TIMEOUT} s")
        time.sleep(0.01)


def run_safety_sender(workloads, device, is_local):
    """Publishes retained messages from the device's own site or from others. The scanners show their arrival."""
    sites = [site for site in workloads.sites if (site == device.site) == is_local]
    while workloads.wait_for_next_operation(0.4):
        size = random.choices([0, 1100, 9000, 40_000], [50, 35, 12, 3])[0]
        message_id = workloads.publish_message(
            random.choice(sites), f"readiness-{device.site}", size, [device.site], [MONITOR_CLASS, "scanner"],
            LONG_RETENTION, priority=random.choice(["safety", "safety", "safety", "bulk"]))
        if message_id and not is_local:
            workloads.watch_peers(message_id, 0.3)


def run_health_reader(workloads, device):
    """Polls the health, and every few seconds pauses, kills or wipes the device."""
    while True:
        fault_time = time.monotonic() + random.uniform(2, 6)
        while time.monotonic() < fault_time:
            if workloads.stop_event.wait(0.05):
                return
            device.read_health()
        action = random.choice(["pause", "kill", "wipe", "wipe"])
        if action == "pause":
            pause_device(device)
        else:
            restart_device(workloads, device, action)


def pause_device(device):
    """The health request waits in the socket, so that the node answers it before it can catch up."""
    start = time.monotonic()
    device.process.send_signal(signal.SIGSTOP)
    time.sleep(random.uniform(0.5, 3))
    device.history.write_event("fault", action="pause", name=device.name, start=start, end=time.monotonic())
    device.read_health(after_request=lambda: device.process.send_signal(signal.SIGCONT))


def restart_device(workloads, device, action):
    start = time.monotonic()
    device.kill_process()
    time.sleep(random.uniform(0.2, 2))
    if action == "wipe":
        device.wipe_disk()
    previous_incarnation = read_incarnation(workloads.local_client, device.name)
    device.history.write_event("fault", action=action, name=device.name, start=start, end=time.monotonic())
    device.start_process()
    wait_until_ready(device)
    device.history.write_event("ready", name=device.name, start=device.start_time, end=time.monotonic(),
                               previous_incarnation=previous_incarnation,
                               incarnation=read_incarnation(workloads.local_client, device.name))
