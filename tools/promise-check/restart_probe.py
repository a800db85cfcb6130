"""Tests that clearance needs a receipt from a robot's latest start. It needs robots on the recorder's machine."""

import random
import signal
import time

from scheduling_workloads import publish_closure

CLOSURE_SIZE = 150_000
SAMPLE_SIZE = 16
SAMPLE_COUNT = 32
REGISTRATION_TIMEOUT = 5


def run_restart_probes(workloads, injector):
    robots = [node for node in injector.nodes if node.class_name == "robot"]
    while workloads.wait_for_next_operation(1.5):
        node = random.choice(robots)
        feed = workloads.position_feeds[node.site]
        with feed.lock:
            zone = feed.positions[node.name][0]
        payload = random.randbytes(CLOSURE_SIZE)
        message_id = publish_closure(workloads, node.site, "restart", zone, content=payload)
        if message_id and not workloads.stop_event.wait(1):
            with node.lock:
                probe_restart(workloads, node, message_id, zone, payload)


def probe_restart(workloads, node, message_id, zone, payload):
    """Wipes a robot that has confirmed the closure, pauses it once its new start is registered, and reads clearance."""
    history = workloads.history
    if workloads.read_peers(message_id).get(node.name) != "delivered":
        return
    start = time.monotonic()
    node.send_signal(signal.SIGKILL)
    time.sleep(0.5)
    incarnation = read_incarnation(workloads.local_client, node.name)
    node.replace_disk("wipe")
    history.write_event("fault", action="wipe", name=node.name, start=start, signal_time=node.signal_time, end=time.monotonic())
    node.start_process()
    deadline = time.monotonic() + REGISTRATION_TIMEOUT
    while incarnation and read_incarnation(workloads.local_client, node.name) <= incarnation:
        if time.monotonic() > deadline:
            return
        time.sleep(0.005)
    time.sleep(0.01 if incarnation else 0.1)
    start = time.monotonic()
    node.send_signal(signal.SIGSTOP)
    try:
        for _ in range(6):
            time.sleep(0.1)
            workloads.read_clearance(message_id, zone)
        end = time.monotonic()
        if incarnation and lacks_payload(node.data_directory, payload):
            history.write_event("restart_without_payload", name=node.name, id=message_id, start=start, end=end)
        history.write_event("fault", action="pause", name=node.name, start=start, signal_time=node.signal_time, end=end)
    finally:
        node.send_signal(signal.SIGCONT)


def read_incarnation(client, name):
    """Returns 0 if the read fails."""
    return client.send_once("GET", f"/v1/members/{name}")["body"].get("incarnation", 0)


def lacks_payload(data_directory, payload):
    """Searches for samples of the incompressible `payload`. A record boundary may split a few, but not a quarter."""
    content = b"".join(path.read_bytes() for path in data_directory.rglob("*") if path.is_file())
    offsets = [index * len(payload) // SAMPLE_COUNT for index in range(SAMPLE_COUNT)]
    return sum(payload[offset:offset + SAMPLE_SIZE] not in content for offset in offsets) >= SAMPLE_COUNT // 4
