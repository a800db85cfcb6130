"""Client of a Kernwick node's Unix socket, on the standard library only.

docs/device.md specifies the protocol.
"""

import base64
import http.client
import json
import socket


class NodeError(Exception):
    """The node refused a request."""


class _UnixConnection(http.client.HTTPConnection):
    def __init__(self, socket_path):
        super().__init__("localhost")
        self._socket_path = socket_path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self._socket_path)


def _read_frame(response):
    """Return the next entry, with its bytes under "payload", or None at the end."""
    line = response.readline()
    if not line:
        return None
    entry = json.loads(line)
    entry["payload"] = response.read(entry["size"])
    if len(entry["payload"]) != entry["size"]:
        raise ConnectionError(f"the payload of {entry['id']} is incomplete")
    return entry


def advance_cursor(cursor, entry):
    """Return the cursor that follows entry. A cursor is one ID per sender, separated by commas."""
    sender_prefix = entry["sender"].replace("/", "~") + "~"
    others = [item for item in cursor.split(",") if item and not item.startswith(sender_prefix)]
    return ",".join([*others, entry["id"]])


class Device:
    """Each call uses its own connection, so threads may share a Device."""

    def __init__(self, socket_path):
        self._socket_path = socket_path

    def _send_request(self, method, path, body=None):
        connection = _UnixConnection(self._socket_path)
        headers = {"Content-Type": "application/json", "Connection": "close"}
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        if response.status >= 300:
            with response:
                raise NodeError(f"{method} {path}: {response.status} {response.read().decode()}")
        return response

    def get_health(self):
        """Return a dictionary with "ready" and "staleness_ms"."""
        with self._send_request("GET", "/v1/health") as response:
            return json.load(response)

    def get_committed(self):
        """Return the cursor and the state (bytes) of the latest commit."""
        with self._send_request("GET", "/v1/commit") as response:
            body = json.load(response)
        return body["cursor"], base64.b64decode(body.get("state", ""))

    def commit(self, cursor, state=b"", sync=False):
        """Store cursor and state in one record. With sync, wait until it is durable."""
        body = {"cursor": cursor, "state": base64.b64encode(state).decode(), "sync": sync}
        self._send_request("PUT", "/v1/commit", body).close()

    def subscribe(self, cursor):
        """Yield each message and gap notice after cursor, until another subscriber replaces this one."""
        with self._send_request("POST", "/v1/subscribe", {"cursor": cursor}) as response:
            while entry := _read_frame(response):
                yield entry

    def decode_next(self, decode):
        """Wait for a message of a type in socket_decoders. Reject it if decode raises ValueError."""
        with self._send_request("POST", "/v1/decode") as response:
            message = _read_frame(response)
        try:
            decode(message)
            verdict = {"accept": True}
        except ValueError as error:
            verdict = {"accept": False, "detail": str(error)}
        self._send_request("PUT", f"/v1/verdicts/{message['id']}", verdict).close()
