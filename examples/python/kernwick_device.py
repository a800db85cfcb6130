"""Client of a Kernwick node's Unix socket, on the standard library only.

docs/reference/device-api.md specifies the protocol.
"""

import base64
import http.client
import json
import re
import socket
import time
import urllib.parse

# The most elements of one sender in a cursor.
MAX_RANGE_COUNT = 32


class NodeError(Exception):
    """The node refused a request."""


# What any call can raise if the node refuses, stops or hangs.
NODE_ERRORS = (NodeError, OSError, http.client.HTTPException, json.JSONDecodeError)


def _read_frame(response):
    """Return the next entry, with its bytes under "payload", or None at the end."""
    # Unlike readline, read raises IncompleteRead if the connection ends before the body does.
    first_byte = response.read(1)
    if not first_byte:
        return None
    entry = json.loads(first_byte + response.readline())
    # read(0) would block until the next frame.
    entry["payload"] = response.read(entry["size"]) if entry["size"] else b""
    if len(entry["payload"]) != entry["size"]:
        raise ConnectionError(f"the payload of {entry['id']} is incomplete")
    return entry


def advance_cursor(cursor: str, entry: dict) -> str:
    """Return cursor with the statement that entry is handled. Pass each entry to this or to skip_entry."""
    return _add_statement(cursor, entry, "handled")


def skip_entry(cursor: str, entry: dict) -> str:
    """Return cursor past entry. A commit of it deletes the message, and never reports it as applied."""
    return _add_statement(cursor, entry, "skipped")


def _add_statement(cursor: str, entry: dict, keyword: str) -> str:
    """Extend the sender's last element if entry follows it with the same keyword. Forgetting older ones can only lose receipts."""
    sender_prefix = entry["sender"].replace("/", "~") + "~"
    elements = [element for element in cursor.split(",") if element]
    own = [element for element in elements if element.startswith(sender_prefix)]
    membership = f"@{entry['membership']}" if "membership" in entry else ""
    if entry.get("gap"):
        suffix = (":skipped" if keyword == "skipped" else "") + membership
        # The notice of passed messages lies before the position, which must outlast it.
        own.insert(-1 if entry["reason"] == "passed" else len(own), f"{entry['id']}:{entry['first_sequence']}{suffix}")
    else:
        epoch_prefix, sequence = entry["id"].rsplit("~", 1)
        first = sequence
        if last := own and re.fullmatch(rf"{re.escape(epoch_prefix)}~(\d+):{keyword}=(\d+)-\d+{membership}", own[-1]):
            if int(sequence) <= int(last[1]):
                return cursor
            # A range never spans an entry that the program has not passed in.
            if int(last[1]) == entry.get("previous_sequence", int(sequence) - 1):
                own.pop()
                first = last[2]
        own.append(f"{entry['id']}:{keyword}={first}-{sequence}{membership}")
    return ",".join([element for element in elements if not element.startswith(sender_prefix)] + own[-MAX_RANGE_COUNT:])


class Device:
    """Each call uses its own connection, so threads may share a Device."""

    def __init__(self, socket_path, timeout_seconds=2):
        self._socket_path = socket_path
        self._timeout_seconds = timeout_seconds

    def _send_request(self, method, path, body=None, has_timeout=True):
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(self._timeout_seconds if has_timeout else None)
        headers = {"Content-Type": "application/json", "Connection": "close"}
        try:
            connection.sock.connect(self._socket_path)
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
        except BaseException:
            # The node drops a commit whose connection is closed, which could otherwise follow a later request.
            connection.close()
            raise
        if response.status >= 300:
            with response:
                raise NodeError(f"{method} {path}: {response.status} {response.read().decode()}")
        return response

    def get_zones(self, previous=None, wait_seconds=0):
        """Return "closed", "current" and "valid_until_ms", which is the CLOCK_BOOTTIME at which a robot must stop.

        Wait at most wait_seconds, which must be below the timeout, for a change since the result previous.
        """
        query = {"after": previous["version"], "wait": f"{wait_seconds}s"} if previous else {}
        # The clock is read first, so that a pause of the node or of this process cannot extend the deadline.
        asked_at_ms = time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000
        with self._send_request("GET", f"/v1/zones?{urllib.parse.urlencode(query)}") as response:
            zones = json.load(response)
        return zones | {"valid_until_ms": asked_at_ms + zones["valid_for_ms"]}

    def acknowledge_zones(self, zones):
        """Report a result of get_zones as applied."""
        self._send_request("PUT", "/v1/zones/handled", {"id": zones["id"]}).close()

    def get_committed(self):
        """Return the cursor and the state (bytes) of the latest commit."""
        with self._send_request("GET", "/v1/commit") as response:
            body = json.load(response)
        return body["cursor"], base64.b64decode(body.get("state", ""))

    def commit(self, cursor, state=None, sync=False):
        """Store cursor and state in one record. None keeps the stored state. With sync, wait until it is durable."""
        body = {"cursor": cursor, "sync": sync} | ({} if state is None else {"state": base64.b64encode(state).decode()})
        self._send_request("PUT", "/v1/commit", body).close()

    def subscribe(self, cursor=None):
        """Yield each entry after cursor, by default the committed one, until another subscriber replaces this one."""
        with self._send_request("POST", "/v1/subscribe", {"cursor": cursor}, has_timeout=False) as response:
            while entry := _read_frame(response):
                yield entry

    def decode_next(self, decode):
        """Wait for a message of a type in socket_decoders. Reject it if decode raises ValueError."""
        with self._send_request("POST", "/v1/decode", has_timeout=False) as response:
            message = _read_frame(response)
        try:
            decode(message)
            verdict = {"accept": True}
        except ValueError as error:
            verdict = {"accept": False, "detail": str(error)}
        self._send_request("PUT", f"/v1/verdicts/{message['id']}", verdict).close()
