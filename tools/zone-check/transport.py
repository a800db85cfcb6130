"""HTTP requests to a gateway's loopback port or a device's Unix socket."""

import contextlib
import http.client
import json
import socket
import time
from typing import NamedTuple

ERRORS = (OSError, http.client.HTTPException, json.JSONDecodeError)


class Response(NamedTuple):
    sent: float
    received: float
    status: int  # 0 if no complete answer arrived.
    body: dict


@contextlib.contextmanager
def open_response(address, method, path, body=None, headers=None, timeout=1.0):
    """Yields the response. address is a loopback port or the path of a Unix socket."""
    is_port = isinstance(address, int)
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1")) as connection:
        connection.sock = socket.socket(socket.AF_INET if is_port else socket.AF_UNIX)
        connection.sock.settimeout(timeout)
        connection.sock.connect(("127.0.0.1", address) if is_port else str(address))
        if isinstance(body, dict):
            body, headers = json.dumps(body).encode(), {"Content-Type": "application/json", **(headers or {})}
        connection.request(method, path, body, headers or {})
        with connection.getresponse() as response:
            yield response


def send_request(address, method, path, body=None, headers=None, timeout=1.0):
    sent = time.monotonic()
    try:
        with open_response(address, method, path, body, headers, timeout) as response:
            document = json.loads(response.read() or "{}")
            return Response(sent, time.monotonic(), response.status, document)
    except ERRORS:
        return Response(sent, time.monotonic(), 0, {})
