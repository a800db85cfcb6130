"""A fleet of real processes, created with `kernwick init`."""

import collections
import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import threading
import time
import uuid
from collections.abc import Iterator
from typing import Any, NamedTuple

from proxy import SLOT_COUNT, Proxy
from transport import Response, send_request

SITE, SECOND_SITE = "s00", "s01"
SITE_PATH = f"/v1/sites/{SITE}"
ZONES = [f"z{index}" for index in range(6)]
GATEWAY_COUNT = 4
MAX_STALENESS = 1.0
BRAKING_TIME = 0.4
POSITION_TTL = 2.0
RESUME_WAIT = 61.0  # If the replaced history may still run.
# The class `robot` has zone_state and a stop guarantee. The class `tugger` has neither.
STATE_CLASS, PAYLOAD_CLASS = "robot", "tugger"


def wait_until(condition, description, timeout=60):
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout} s while waiting for {description}")
        time.sleep(0.05)
    return result


class AnsweredCall(NamedTuple):
    method: str
    path: str
    body: Any
    headers: dict[str, str]
    answer: Response
    loss_count: int  # The losses of history that had ended before its first attempt.


class Node:
    def __init__(self, fleet, name, slot, node_class, binary):
        self.name, self.slot, self.node_class, self.binary = name, slot, node_class, binary
        self.recorder, self.port = fleet.recorder, fleet.proxy.private_ports[slot]
        self.directory = fleet.directory / "nodes" / name
        self.data_directory, self.socket = self.directory / "data", self.directory / "kernwick.sock"
        self.process = None
        self.fault_lock = threading.Lock()

    def set_listen_port(self):
        path = self.directory / "node.yaml"
        path.write_text(re.sub(r"(?m)^listen:.*\n", "", path.read_text()) + f"listen: 127.0.0.1:{self.port}\n")

    def start_process(self):
        self.recorder.add_event("start", node=self.name)
        with open(self.directory / "log", "a") as log:
            self.process = subprocess.Popen([self.binary, "node", "--config", self.directory / "node.yaml"],
                                            stdout=log, stderr=log, start_new_session=True, env={**os.environ, "GOMAXPROCS": "2"})

    def kill_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def replace_data(self, source=None):
        """Empties the data directory of a stopped node, or replaces it with a copy of source."""
        shutil.rmtree(self.data_directory, ignore_errors=True)
        if source:
            shutil.copytree(source, self.data_directory)


class Fleet(contextlib.AbstractContextManager):
    """robots is a list of (name, class, binary). The gateways beyond local_gateway_count form a second site."""

    def __init__(self, output_directory, recorder, binary, robots, local_gateway_count=GATEWAY_COUNT):
        self.directory, self.recorder, self.binary = output_directory / "fleet", recorder, binary
        self.proxy, self.nodes, self.site_fault_lock = Proxy(), [], threading.Lock()
        self.has_second_site = local_gateway_count < GATEWAY_COUNT
        self.answered_calls: collections.deque[AnsweredCall] = collections.deque(maxlen=300)
        self.loss_count, self.is_losing_history = 0, False
        self.holds: tuple[float, float | None] = 0.0, None  # The duration of the ended holds, and the start of the current one.
        self.gateways = [self.add_node(f"g{index}", "gateway", binary) for index in range(GATEWAY_COUNT)]
        self.robots = [self.add_node(*robot) for robot in robots]
        fleet_file = output_directory / "fleet.yaml"
        fleet_file.write_text(json.dumps(self.describe_fleet(local_gateway_count), indent=1))
        subprocess.run([binary, "init", fleet_file, "--dir", self.directory], check=True, stdout=subprocess.DEVNULL)
        self.token = (self.directory / "admin.token").read_text().strip()
        self.headers = {"Authorization": f"Bearer {self.token}"}

    def __enter__(self):
        for node in self.nodes:
            node.set_listen_port()
            node.start_process()
        if not self.run_command("sites", "start", "--dir", str(self.directory)):
            self.__exit__()
            raise RuntimeError("`sites start` failed; the record has its output")
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill_process()
        self.proxy.process.kill()

    def is_held(self) -> bool:
        return self.holds[1] is not None

    def get_serving_time(self) -> float:
        """Returns a monotonic time that stands still during exclude_hold."""
        duration, start = self.holds
        return (start or time.monotonic()) - duration

    @contextlib.contextmanager
    def exclude_hold(self) -> Iterator[None]:
        duration, start = self.holds = self.holds[0], time.monotonic()
        try:
            yield
        finally:
            self.holds = duration + time.monotonic() - start, None

    def add_node(self, name, node_class, binary):
        self.nodes.append(Node(self, name, len(self.nodes), node_class, binary))
        return self.nodes[-1]

    def describe_fleet(self, local_gateway_count):
        gateways = [{"name": node.name, "address": f"127.0.0.1:{self.proxy.public_ports[node.slot]}", "listen": f"127.0.0.1:{node.port}"}
                    for node in self.gateways]
        devices = [{"name": node.name, "class": node.node_class} for node in self.robots]
        sites = [{"name": SITE, "zones": ZONES, "gateways": gateways[:local_gateway_count], "devices": devices}]
        if self.has_second_site:
            sites.append({"name": SECOND_SITE, "zones": ZONES, "gateways": gateways[local_gateway_count:]})
        guarantee = {"max_staleness": f"{MAX_STALENESS}s", "braking_time": f"{BRAKING_TIME}s"}
        return {
            "classes": {
                STATE_CLASS: {"zone_state": True, "stop_guarantee": guarantee},
                PAYLOAD_CLASS: {"formats": [1], "rate": "10Mbit", "buffer": "64KiB", "content_types": ["application/*"]},
            },
            "limits": {"robot_classes": [STATE_CLASS, PAYLOAD_CLASS]},
            "sites": sites,
        }

    def call_api(self, method, path, body=None, headers=None, gateway=None, timeout=0.7):
        port = (gateway or random.choice(self.gateways)).port
        return send_request(port, method, path, body, {**self.headers, **(headers or {})}, timeout)

    def call_until_definite(self, method, path, body=None, headers=None):
        """Repeats one call through random gateways, as docs/reference/http-api.md prescribes. sent is that of the first attempt."""
        sent, loss_count = time.monotonic(), self.loss_count
        if method != "GET":
            headers = {"Kernwick-Call-Id": uuid.uuid4().hex, **(headers or {})}

        def send_attempt():
            response = self.call_api(method, path, body, headers)
            return response.status not in (0, 429, 503) and response

        answer = wait_until(send_attempt, f"{method} {path}", 120)._replace(sent=sent)
        if method != "GET":
            self.answered_calls.append(AnsweredCall(method, path, body, headers, answer, loss_count))
        return answer

    def run_command(self, *arguments, gateways=None):
        addresses = ",".join(f"http://127.0.0.1:{node.port}" for node in gateways or self.gateways)
        sent = time.monotonic()
        result = subprocess.run([self.binary, *arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True,
                                env={**os.environ, "KERNWICK_API": addresses, "KERNWICK_TOKEN": self.token})
        self.recorder.add_event("command", sent=sent, arguments=arguments, exit_code=result.returncode, output=result.stdout + result.stderr)
        return result.returncode == 0

    @contextlib.contextmanager
    def cut_links(self, nodes, peers=None, is_one_way=False):
        """Drops what peers (default: all other nodes) send to nodes, and the reverse unless is_one_way."""
        slots = {node.slot for node in nodes}
        peer_slots = {node.slot for node in peers} if peers else set(range(SLOT_COUNT))
        pairs = [(peer, slot) for peer in peer_slots - slots for slot in slots]
        pairs += [] if is_one_way else [pair[::-1] for pair in pairs]
        self.proxy.add_cuts(pairs, 1)
        try:
            yield
        finally:
            self.proxy.add_cuts(pairs, -1)
