"""An HTTP client for the gateways that cluster.json lists."""

import contextlib
import http.client
import json
import random
import ssl
import threading
import time
import urllib.parse
import uuid

REQUEST_TIMEOUT = 0.7
BURST_TIMEOUT = 3
MAX_RECORDED_ATTEMPTS = 16
RETRYABLE_CODES = (0, 408, 429, 503)
TRANSPORT_ERRORS = (OSError, http.client.HTTPException, ValueError)


class ApiClient:
    """Sends requests and timestamps them with the monotonic clock. Code 0 means no response."""

    def __init__(self, cluster, is_local_only=False):
        """With `is_local_only`, it uses only the gateways of this machine, if there are any."""
        self.cluster = cluster
        gateways = [node for node in cluster["nodes"] if node.get("api")]
        local_gateways = [node for node in gateways if is_local_only and node.get("pid")]
        self.addresses = {node["name"]: node["api"] for node in local_gateways or gateways}
        self.authorization = {"Authorization": "Bearer " + cluster["token"]}
        self.tls_context = ssl.create_default_context(cafile=cluster.get("tls_ca"))
        self.deadline = float("inf")
        self.failure_times = {}
        self.thread_state = threading.local()

    def choose_gateway(self):
        """Returns a random gateway, with a lower weight for those that failed in the last 3 s."""
        names = list(self.addresses)
        cutoff = time.monotonic() - 3
        weights = [0.05 if self.failure_times.get(name, 0) > cutoff else 1 for name in names]
        return random.choices(names, weights)[0]

    def create_connection(self, gateway):
        url = urllib.parse.urlsplit(self.addresses[gateway])
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=REQUEST_TIMEOUT, context=self.tls_context)
        return http.client.HTTPConnection(url.netloc, timeout=REQUEST_TIMEOUT)

    def send_once(self, method, path, query=None, body=None, headers=None, timeout=REQUEST_TIMEOUT, gateway=None):
        gateway = gateway or self.choose_gateway()
        connections = vars(self.thread_state)
        connection = connections.pop(gateway, None) or self.create_connection(gateway)
        if isinstance(body, dict):
            body = json.dumps(body).encode()
        result = {"gateway": gateway, "start": time.monotonic(), "code": 0, "body": {}}
        try:
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(timeout)
            connection.request(method, format_target(path, query), body, self.authorization | (headers or {}))
            response = connection.getresponse()
            result.update(body=json.loads(response.read() or "{}"), code=response.status)
            connections[gateway] = connection
        except TRANSPORT_ERRORS as error:
            connection.close()
            self.failure_times[gateway] = time.monotonic()
            result["error"] = repr(error)
        return result | {"end": time.monotonic()}

    def send_with_retries(self, method, path, query=None, body=None, headers=None, timeout=REQUEST_TIMEOUT):
        """Repeats one call through random gateways until it has a definite answer or `deadline` passes."""
        headers = {"Kernwick-Call-Id": uuid.uuid4().hex} | (headers or {}) if method != "GET" else headers
        start = time.monotonic()
        attempt_count = 0
        failed_attempts = []
        while True:
            result = self.send_once(method, path, query, body, headers, timeout * min(1 + attempt_count // 4, 4))
            attempt_count += 1
            if result["code"] not in RETRYABLE_CODES or time.monotonic() > self.deadline:
                return result | {"start": start, "attempt_count": attempt_count, "failed_attempts": failed_attempts}
            if len(failed_attempts) < MAX_RECORDED_ATTEMPTS:
                failed_attempts.append([result["gateway"], result["code"], round(result["end"] - result["start"], 3)])
            time.sleep(0.02)

    def read_events(self, path, query, duration, gateway=None):
        """Yields (open time, receive time, event name, data) until `duration` passes or the stream fails."""
        start = time.monotonic()
        gateway = gateway or self.choose_gateway()
        connection = self.create_connection(gateway)
        with contextlib.suppress(*TRANSPORT_ERRORS), contextlib.closing(connection):
            try:
                connection.request("GET", format_target(path, query), headers=self.authorization)
                response = connection.getresponse()
            except TRANSPORT_ERRORS:
                self.failure_times[gateway] = time.monotonic()
                raise
            event_name = ""
            while response.status == 200 and time.monotonic() < start + duration and (line := response.readline()):
                field, _, value = line.decode().strip().partition(": ")
                if field == "event":
                    event_name = value
                elif field == "data":
                    yield start, time.monotonic(), event_name, json.loads(value)


def send_burst(cluster, gateway, requests):
    """Publishes each (query, payload, key) on its own connection, all bodies at once. Returns [] if it cannot connect."""
    client = ApiClient(cluster)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(client.create_connection(gateway))) for _ in requests]
        try:
            for connection in connections:
                connection.connect()
        except TRANSPORT_ERRORS:
            return []
        results = [{"gateway": gateway, "start": time.monotonic(), "code": 0, "body": {}, "attempt_count": 1}
                   for _ in requests]
        with contextlib.suppress(*TRANSPORT_ERRORS):
            for connection, (query, payload, key) in zip(connections, requests):
                headers = client.authorization | {"Idempotency-Key": key, "Content-Length": len(payload)}
                connection.request("POST", format_target("/v1/messages", query), headers=headers)
            for connection, (_, payload, _) in zip(connections, requests):
                connection.send(payload)
        deadline = time.monotonic() + BURST_TIMEOUT
        for connection, result in zip(connections, results):
            with contextlib.suppress(*TRANSPORT_ERRORS):
                connection.sock.settimeout(max(deadline - time.monotonic(), 0.001))
                response = connection.getresponse()
                result.update(body=json.loads(response.read()), code=response.status)
            result["end"] = time.monotonic()
        return results


def format_target(path, query):
    return path + "?" + urllib.parse.urlencode(query) if query else path
