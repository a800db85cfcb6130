"""Faults on the nodes of this machine: signals, and changes to `data_directory` while a node is down."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from ledger_leaders import has_current_voters

ACTIONS = ["pause", "pause", "kill", "wipe", "rollback"]


class LocalNode:
    def __init__(self, description):
        self.name = description["name"]
        self.site = description["site"]
        self.class_name = description["class"]
        self.is_gateway = self.class_name == "gateway"
        self.pid = description["pid"]
        self.command = description["command"]
        self.udp_port = int(description["udp"].rpartition(":")[2])
        self.data_directory = Path(description["data_directory"])
        self.backup_directory = self.data_directory.with_name("data.backup")
        self.process = self.signal_time = None
        self.lock = threading.Lock()

    def is_running(self):
        """Compares the command line too, so that a reused pid is never signalled."""
        with contextlib.suppress(OSError):
            return self.name.encode() in Path(f"/proc/{self.pid}/cmdline").read_bytes().split(b"\0")
        return False

    def send_signal(self, signal_number):
        if not self.is_running():
            raise RuntimeError(f"node {self.name} with pid {self.pid} is not running")
        os.kill(self.pid, signal_number)
        self.signal_time = time.monotonic()

    def start_process(self):
        if self.process:
            self.process.wait()
        with open(self.data_directory.with_name("restart.log"), "ab") as log_file:
            self.process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file,
                                            start_new_session=True)
        self.pid = self.process.pid

    def create_backup(self):
        """Returns the times of the pause, as fields of a fault event."""
        shutil.rmtree(self.backup_directory, ignore_errors=True)
        start = time.monotonic()
        self.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        try:
            shutil.copytree(self.data_directory, self.backup_directory)
            return {"start": start, "signal_time": self.signal_time, "end": time.monotonic()}
        finally:
            self.send_signal(signal.SIGCONT)

    def replace_disk(self, action):
        shutil.rmtree(self.data_directory)
        if action == "rollback":
            self.backup_directory.rename(self.data_directory)
        else:
            self.data_directory.mkdir()

    def read_socket_queue(self):
        """Sums over the sockets on the node's port, of which a device has two."""
        rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
        sockets = [fields for fields in rows if int(fields[1].partition(":")[2], 16) == self.udp_port]
        if not sockets:
            return None
        return {
            "queued_bytes": sum(int(fields[4].partition(":")[2], 16) for fields in sockets),
            "drop_count": sum(int(fields[-1]) for fields in sockets),
        }


class FaultInjector:
    """Each `run_` method is the body of one thread, and restores its nodes before it returns."""

    def __init__(self, cluster, client, history, stop_event):
        self.nodes = [LocalNode(node) for node in cluster["nodes"] if node.get("pid")]
        self.client = client
        self.history = history
        self.stop_event = stop_event

    def inject_fault(self, node, action, duration, is_leader=False):
        with node.lock:
            if action == "rollback":
                self.history.write_event("fault", action="backup", name=node.name, **node.create_backup())
                time.sleep(2)
            start = time.monotonic()
            node.send_signal(signal.SIGSTOP if action == "pause" else signal.SIGKILL)
            signal_time = node.signal_time
            time.sleep(duration)
            end = time.monotonic()
            socket_queue = None
            if action == "pause":
                socket_queue = node.read_socket_queue()
                node.send_signal(signal.SIGCONT)
            else:
                if action != "kill":
                    node.replace_disk(action)
                node.start_process()
            self.history.write_event("fault", action=action, name=node.name, start=start, end=end,
                                     signal_time=signal_time, is_leader=is_leader, socket_queue=socket_queue)
            time.sleep(0.1)

    def kill_site(self, site):
        """Kills every node of the site, and restarts them with their disks, which needs no operator."""
        nodes = [node for node in self.nodes if node.site == site]
        with contextlib.ExitStack() as locks:
            for node in nodes:
                locks.enter_context(node.lock)
            start = time.monotonic()
            for node in nodes:
                node.send_signal(signal.SIGKILL)
            killed_time = time.monotonic()
            time.sleep(2)
            end = time.monotonic()
            for node in nodes:
                node.start_process()
                self.history.write_event("fault", action="kill", name=node.name,
                                         start=start, signal_time=node.signal_time, end=end)
            self.history.write_event("site_kill", site=site, start=start, killed_time=killed_time, restart_time=end,
                                     end=time.monotonic())
            time.sleep(0.1)

    def wait_for_all_voters(self, site):
        """Returns the leader's name once every voter is current, or None once the run has ended."""
        while not self.stop_event.wait(0.3):
            body = self.client.send_once("GET", f"/v1/sites/{site}")["body"]
            if has_current_voters(body):
                return body["leader"]
        return None

    def run_device_faults(self):
        devices = [node for node in self.nodes if not node.is_gateway]
        while not self.stop_event.wait(random.uniform(0.2, 1.5)):
            self.inject_fault(random.choice(devices), random.choice(ACTIONS), random.uniform(0.3, 6))

    def run_overlapping_gateway_faults(self):
        """Ignores quorums, and so keeps the disks: answers may be late, but never wrong."""
        gateways = [node for node in self.nodes if node.is_gateway]
        while not self.stop_event.wait(random.uniform(0.2, 3)):
            self.inject_fault(random.choice(gateways), random.choice(["pause", "kill"]), random.uniform(0.1, 2.5))

    def run_gateway_faults(self, site, site_kill_time):
        """Fails one gateway of the site at a time, as promises P5 and P6 assume."""
        gateways = {node.name: node for node in self.nodes if node.site == site and node.is_gateway}
        while not self.stop_event.wait(random.uniform(2, 5)) and (leader := self.wait_for_all_voters(site)):
            if time.monotonic() > site_kill_time:
                site_kill_time = float("inf")
                self.kill_site(site)
                continue
            name = leader if leader in gateways and random.random() < 0.6 else random.choice(list(gateways))
            self.inject_fault(gateways[name], random.choice(ACTIONS), random.uniform(0.3, 4), name == leader)
