"""A device whose application reads the Unix socket and commits each entry."""

import collections
import contextlib
import hashlib
import json
import shutil
import threading
import time
from typing import Any

from api_client import TRANSPORT_ERRORS
from node_process import SOCKET_TIMEOUT, NodeProcess, UnixConnection

MONITOR_CLASS = "monitor"


class SocketDevice(NodeProcess):
    """The application's cursor survives a kill, and is lost with the disk. `disk_index` counts the wipes."""

    def __init__(self, cluster, history, site, formats):
        super().__init__(cluster, f"{site}-{MONITOR_CLASS}", site,
                         ["--class", MONITOR_CLASS, "--not-robot", "--formats", formats, "--rate", "10Mbit", "--buffer", "64KiB"])
        self.history = history
        self.health_connection = UnixConnection(self.socket_path, SOCKET_TIMEOUT)
        self.cursor = collections.defaultdict(list)
        self.disk_index = 0
        self.application_thread = None

    def start_process(self):
        super().start_process()
        self.application_thread = threading.Thread(target=self.run_application)
        self.application_thread.start()

    def kill_process(self):
        super().kill_process()
        self.application_thread.join()
        self.health_connection.close()

    def wipe_disk(self):
        shutil.rmtree(self.data_directory)
        self.cursor.clear()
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
            self.advance_cursor(entry)
            commit_connection.request("PUT", "/v1/commit", self.encode_cursor())
            commit_connection.getresponse().read()

    def advance_cursor(self, entry: dict[str, Any]) -> None:
        """Keeps the sender's last 16 elements. A range of handled messages ends at a gap or a new epoch."""
        elements, (id_prefix, _, sequence) = self.cursor[entry["sender"]], entry["id"].rpartition("~")
        if entry.get("gap"):
            elements.append(f"{entry['id']}:{entry['first_sequence']}")
        elif elements and elements[-1].startswith(id_prefix + "~") and "=" in elements[-1]:
            first_sequence = elements[-1].partition("=")[2].partition("-")[0]
            elements[-1] = f"{entry['id']}:handled={first_sequence}-{sequence}"
        else:
            elements.append(f"{entry['id']}:handled={sequence}")
        del elements[:-16]

    def encode_cursor(self):
        return json.dumps({"cursor": ",".join(element for elements in self.cursor.values() for element in elements)})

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
