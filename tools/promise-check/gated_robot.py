"""A robot whose receipts the recorder controls: its node confirms a message only after a verdict on the Unix socket."""

import contextlib
import json
import os
import pathlib
import re
import resource
import shutil
import signal
import struct
import threading
import time

from api_client import TRANSPORT_ERRORS, ApiClient
from node_process import SOCKET_TIMEOUT, NodeProcess, UnixConnection

GATED_CONTENT_TYPE = "application/x-gated"
GATED_ZONE = "gated"
SAMPLE_SIZE = 16
# With -D the node keeps the process ID, and with -I1 a signal detaches the tracer.
FAILING_SYNC_TRACER = "strace -D -I1 -f -o /dev/null -e trace=fsync,fdatasync,io_submit -e inject=fsync,fdatasync,io_submit:error=EIO".split()
SEGMENT_HEADER_BYTES = 12
FRAME_HEADER = struct.Struct("<8xIIQx")  # The body's size, the segment's synced bytes and the sequence: docs/internals/storage.md.


def parse_frames(content):
    """Yields the sequence, offset, synced bytes and body of each frame of a segment. It verifies no checksum."""
    offset = SEGMENT_HEADER_BYTES
    while len(header := content[offset:offset + FRAME_HEADER.size]) == FRAME_HEADER.size and any(header):
        size, synced_bytes, sequence = FRAME_HEADER.unpack(header)
        body_offset = offset + FRAME_HEADER.size
        yield sequence, offset, synced_bytes, content[body_offset:body_offset + size]
        offset = body_offset + size


@contextlib.contextmanager
def start_gated_robots(cluster, history):
    """Enrolls and runs one robot in each site, alone in a new zone."""
    client = ApiClient(cluster)
    client.deadline = time.monotonic() + SOCKET_TIMEOUT
    with contextlib.ExitStack() as stack:
        robots = []
        for site in sorted({node["site"] for node in cluster["nodes"]}):
            client.send_with_retries("POST", f"/v1/sites/{site}/zones", body={"zones": [GATED_ZONE]})
            robot = GatedRobot(cluster, history, site)
            robot.start_process()
            stack.callback(robot.kill_process)
            robots.append(robot)
        yield robots


class GatedRobot(NodeProcess):
    def __init__(self, cluster, history, site):
        super().__init__(cluster, f"{site}-gated", site, ["--class", "robot", "--zone", GATED_ZONE],
                         [f"socket_decoders: [{GATED_CONTENT_TYPE}]"])
        self.history = history
        self.backup_directory = self.directory / "data.backup"
        self.undecided_ids = set()
        self.decoder_thread = None

    def start_process(self, is_disk_writable=True):
        """A file size limit of 0 makes every write fail, and the tracer every sync. The files stay readable."""
        super().start_process([] if is_disk_writable else [*FAILING_SYNC_TRACER, "prlimit", "--fsize=0:"])
        self.undecided_ids = set()
        self.decoder_thread = threading.Thread(target=self.run_decoder)
        self.decoder_thread.start()

    def kill_process(self):
        super().kill_process()
        self.decoder_thread.join()

    def make_disk_writable(self):
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, resource.getrlimit(resource.RLIMIT_FSIZE))
        status = pathlib.Path(f"/proc/{self.process.pid}/status").read_text()
        os.kill(int(re.search(r"^TracerPid:\s+([1-9]\d*)$", status, re.MULTILINE)[1]), signal.SIGTERM)

    def create_backup(self):
        shutil.rmtree(self.backup_directory, ignore_errors=True)
        self.process.send_signal(signal.SIGSTOP)
        try:
            time.sleep(0.05)
            shutil.copytree(self.data_directory, self.backup_directory)
        finally:
            self.process.send_signal(signal.SIGCONT)

    def restore_backup(self):
        shutil.rmtree(self.data_directory)
        self.backup_directory.rename(self.data_directory)

    def damage_payload(self, payload):
        """Inverts one byte in each stored copy of the incompressible `payload`."""
        sample = payload[:SAMPLE_SIZE]
        paths = [path for path in self.data_directory.rglob("*") if path.is_file() and sample in path.read_bytes()]
        if not paths:
            raise RuntimeError(f"{self.name} has confirmed a payload that is not in {self.data_directory}")
        for path in paths:
            path.write_bytes(path.read_bytes().replace(sample, sample[:-1] + bytes([sample[-1] ^ 0xFF])))

    def has_batch_after_last_message(self):
        """Returns whether a later frame proves that the last gated message was synced."""
        copies = []
        for path in self.data_directory.rglob("*.log"):
            frames = list(parse_frames(path.read_bytes()))
            proven_bytes = max((synced_bytes for _, _, synced_bytes, _ in frames), default=0)
            copies += [(sequence, offset < proven_bytes) for sequence, offset, _, body in frames if GATED_CONTENT_TYPE.encode() in body]
        if not copies:
            raise RuntimeError(f"{self.name} has confirmed a message that is not in {self.data_directory}")
        return max(copies)[1]

    def send_request(self, method, path, body=None, timeout=SOCKET_TIMEOUT):
        """Returns the status code and the first line of the response as JSON. Code 0 means no response."""
        with contextlib.suppress(*TRANSPORT_ERRORS), contextlib.closing(UnixConnection(self.socket_path, timeout)) as connection:
            connection.request(method, path, body and json.dumps(body))
            response = connection.getresponse()
            return response.status, json.loads(response.read().partition(b"\n")[0] or "{}")
        return 0, {}

    def run_decoder(self):
        while self.process.poll() is None:
            code, frame = self.send_request("POST", "/v1/decode", timeout=None)
            if code == 200:
                self.undecided_ids.add(frame["id"])
            else:
                time.sleep(0.02)

    def accept_message(self, message_id):
        """Returns whether the node was waiting for this verdict."""
        if message_id not in self.undecided_ids:
            return False
        self.undecided_ids.discard(message_id)
        return self.send_request("PUT", f"/v1/verdicts/{message_id}", {"accept": True})[0] == 204

    def commit_messages(self, message_ids):
        """Returns whether the commit is durable."""
        cursor = ",".join(f"{message_id}:handled" for message_id in message_ids)
        return self.send_request("PUT", "/v1/commit", {"cursor": cursor, "sync": True})[0] == 204

    def read_health(self):
        """Records the health and returns `ready`."""
        start = time.monotonic()
        code, body = self.send_request("GET", "/v1/health")
        if code == 200:
            self.history.write_event("gated_health", name=self.name, start=start, end=time.monotonic(), body=body)
        return body.get("ready", False)
