"""A `kernwick node` process outside the lab's emulator, and its application on the Unix socket."""

import contextlib
import hashlib
import http.client
import json
import os
import shutil
import socket
import subprocess
import threading
import time

from api_client import TRANSPORT_ERRORS

MONITOR_CLASS = "monitor"
SOCKET_TIMEOUT = 30


class UnixConnection(http.client.HTTPConnection):
    def __init__(self, path, timeout):
        super().__init__("localhost", timeout=timeout)
        self.path = path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(str(self.path))


class SocketDevice:
    """The application's cursor survives a kill, and is lost with the disk. `disk_index` counts the wipes."""

    def __init__(self, cluster, history, site, formats):
        self.history = history
        self.site = site
        self.name = f"{site}-{MONITOR_CLASS}"
        self.executable = next(node["command"][0] for node in cluster["nodes"] if node.get("command"))
        self.directory = cluster["fleet_directory"] / "nodes" / self.name
        self.socket_path = self.directory / "kernwick.sock"
        self.health_connection = UnixConnection(self.socket_path, SOCKET_TIMEOUT)
        self.cursor = {}
        self.disk_index = 0
        self.process = self.application_thread = self.start_time = None
        self.enroll_member(cluster, formats)
        self.assign_port()

    def enroll_member(self, cluster, formats):
        environment = {"KERNWICK_API": ",".join(node["api"] for node in cluster["nodes"] if node.get("api")),
                       "KERNWICK_TOKEN": cluster["token"], "KERNWICK_CA": cluster.get("tls_ca", "")}
        subprocess.run([self.executable, "members", "enroll", self.name, "--site", self.site, "--class", MONITOR_CLASS,
                        "--not-robot", "--formats", formats, "--rate", "10Mbit", "--buffer", "64KiB",
                        "--dir", cluster["fleet_directory"]],
                       env=os.environ | environment, stdout=subprocess.DEVNULL, check=True)

    def assign_port(self):
        """A new ephemeral port at each start could be that of a lab node which is down at that moment."""
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("", 0))
            port = probe.getsockname()[1]
        path = self.directory / "node.yaml"
        lines = [line for line in path.read_text().splitlines() if not line.startswith("listen:")]
        path.write_text("\n".join([*lines, f"listen: 0.0.0.0:{port}", ""]))

    def start_process(self):
        self.start_time = time.monotonic()
        with open(self.directory / "node.log", "ab") as log_file:
            self.process = subprocess.Popen([self.executable, "node", "--config", self.directory / "node.yaml"],
                                            stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
        self.application_thread = threading.Thread(target=self.run_application)
        self.application_thread.start()

    def kill_process(self):
        self.process.kill()
        self.process.wait()
        self.application_thread.join()
        self.health_connection.close()

    def wipe_disk(self):
        shutil.rmtree(self.directory / "data")
        self.cursor = {}
        self.disk_index += 1

    def run_application(self):
        while self.process.poll() is None:
            with (contextlib.suppress(*TRANSPORT_ERRORS),
                  contextlib.closing(UnixConnection(self.socket_path, None)) as subscription,
                  contextlib.closing(UnixConnection(self.socket_path, SOCKET_TIMEOUT)) as commit_connection):
                self.handle_entries(subscription, commit_connection)
            time.sleep(0.02)

    def handle_entries(self, subscription, commit_connection):
        """Records each entry before it commits it, so an entry that is not yet recorded counts as uncommitted."""
        subscription.request("POST", "/v1/subscribe", self.encode_cursor())
        response = subscription.getresponse()
        while response.status == 200 and (line := response.readline()):
            entry = json.loads(line)
            payload = response.read(entry["size"])
            if len(payload) < entry["size"]:
                return
            entry["sha256"] = hashlib.sha256(payload).hexdigest()
            self.history.write_event("socket_entry", name=self.name, disk_index=self.disk_index, entry=entry,
                                     end=time.monotonic())
            self.cursor[entry["sender"]] = entry["id"]
            commit_connection.request("PUT", "/v1/commit", self.encode_cursor())
            commit_connection.getresponse().read()

    def encode_cursor(self):
        return json.dumps({"cursor": ",".join(self.cursor.values())})

    def read_health(self, after_request=lambda: None):
        """Records the health and returns `ready`. Calls `after_request` before it waits for the response."""
        start = time.monotonic()
        try:
            try:
                self.health_connection.request("GET", "/v1/health")
            finally:
                after_request()
            body = json.loads(self.health_connection.getresponse().read())
        except TRANSPORT_ERRORS:
            self.health_connection.close()
            return False
        self.history.write_event("health", name=self.name, disk_index=self.disk_index, process_start=self.start_time,
                                 start=start, end=time.monotonic(), body=body)
        return body["ready"]
