"""Single exchanges with gateways, and the checks that every answer must pass."""

import http.client
import ipaddress
import json
import os
import secrets
import selectors
import socket
import ssl
import threading
import time
import urllib.parse
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from ._errors import RejectedError
from ._models import Document
from ._tickets import TICKET_HEADER, TicketCache

UPLOAD_PART_BYTES = 64 << 10
MAX_IDLE_CONNECTION_COUNT = 16
MAX_PROBLEM_BYTES = 64 << 10


def read_clock() -> float:
    """Returns the seconds of a monotonic clock, which on Linux and macOS counts the time of a suspend."""
    if hasattr(time, "clock_gettime"):
        return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
    return time.monotonic()


@dataclass(frozen=True)
class Request:
    """What all copies of a call have in common. query is URL-encoded."""

    method: str
    path: str
    query: str = ""
    body: bytes = b""
    headers: Mapping[str, str] = field(default_factory=dict)


def build_path(*segments: str) -> str:
    for index, segment in enumerate(segments):
        if segment in ("", ".", ".."):  # Servers and proxies remove these from a path.
            prefix = "/".join(segments[:index])
            raise ValueError(f'the name "{segment}" after /v1/{prefix}/ is invalid: a name must not be empty, "." or ".."')
    return "/v1/" + "/".join(urllib.parse.quote(segment, safe="") for segment in segments)


class NotSentError(Exception):
    """No connection could be opened before the call ended, so the gateway has nothing of the request."""


class NoAnswerError(Exception):
    """The request may have arrived, and nothing that came back counts as its answer."""


class BusyError(Exception):
    """The answer is a 429 or a 503 that holds only for this copy. After a 503 the copy may still take effect."""

    def __init__(self, rejection: RejectedError, retry_after: float) -> None:
        super().__init__(str(rejection))
        self.rejection = rejection
        self.retry_after = retry_after


class HistoryFence:
    """The highest history number of each site. An answer of a lower one comes from voters that a recovery has excluded."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._highest: dict[str, int] = {}

    def admit_history(self, text: str) -> bool:
        """Records each SITE=NUMBER of text, and returns whether none is superseded."""
        is_latest = True
        with self._lock:
            for element in filter(None, text.split(",")):
                site, _, number = element.strip().partition("=")
                self._highest[site] = max(self._highest.get(site, 0), int(number))
                is_latest = is_latest and int(number) == self._highest[site]
        return is_latest


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_readable(connection: socket.socket) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(connection, selectors.EVENT_READ)
        return bool(selector.select(0))


class TLSContextSource:
    """Follows the changes of ca_file, which gains a certificate with each rotation of the root."""

    def __init__(self, ca_file: str | None) -> None:
        self._ca_file = ca_file
        self._lock = threading.Lock()
        self._context: ssl.SSLContext | None = None
        self._file_version: tuple[int, int, int] | None = None

    def get_context(self) -> ssl.SSLContext:
        """Keeps the previous context while ca_file is unusable, as in the middle of a copy."""
        with self._lock:
            try:
                status = os.stat(self._ca_file) if self._ca_file else None
                file_version = (status.st_ino, status.st_size, status.st_mtime_ns) if status else None
                if self._context is None or file_version != self._file_version:
                    self._context, self._file_version = ssl.create_default_context(cafile=self._ca_file), file_version
            except OSError:
                if self._context is None:
                    raise
            return self._context


class Gateway:
    """One address, and its idle connections."""

    def __init__(self, address: str, token: str, get_tls_context: Callable[[], ssl.SSLContext], fence: HistoryFence, tickets: TicketCache) -> None:
        parts = urllib.parse.urlsplit(address if "://" in address else "//" + address)
        if not parts.hostname or parts.query or parts.fragment or parts.scheme not in ("", "http", "https"):
            raise ValueError(f"address {address!r} must be HOST:PORT or an http or https URL")
        if parts.scheme == "http" and not is_loopback(parts.hostname):
            raise ValueError(f"address {address!r} must use https, because it is not on loopback")
        self.address = address
        self._host, self._port, self._path_prefix = parts.hostname, parts.port, parts.path.rstrip("/")
        self._get_tls_context = get_tls_context if parts.scheme == "https" or not is_loopback(parts.hostname) else None
        if self._get_tls_context:
            self._get_tls_context()  # An unusable ca_file fails here, and not in a request.
        self._authorization = "Bearer " + token
        self._fence, self._tickets = fence, tickets
        self._lock = threading.Lock()
        self._idle_connections: list[http.client.HTTPConnection] = []

    def open_connection(self, timeout: float) -> http.client.HTTPConnection:
        """Returns a connection on which each read and write has timeout. Raises NotSentError."""
        with self._lock:
            while self._idle_connections:
                connection = self._idle_connections.pop()
                if not is_readable(connection.sock):  # The gateway has closed a readable one.
                    connection.sock.settimeout(timeout)
                    return connection
                connection.close()
        # Without a port, http.client would take the last group of an IPv6 address for one.
        if self._get_tls_context:
            connection = http.client.HTTPSConnection(self._host, self._port or http.client.HTTPS_PORT, timeout=timeout, context=self._get_tls_context())
        else:
            connection = http.client.HTTPConnection(self._host, self._port or http.client.HTTP_PORT, timeout=timeout)
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise NotSentError(f"{self.address}: {error}") from error
        return connection

    def start_exchange(self, connection: http.client.HTTPConnection, request: Request, on_progress: Callable[[], None]) -> http.client.HTTPResponse:
        """Returns a response that is a result. Raises NoAnswerError, BusyError or RejectedError for any other."""
        request_id = secrets.token_urlsafe(16)
        headers = {**request.headers, "Authorization": self._authorization, "Kernwick-Request-Id": request_id, "Content-Length": str(len(request.body))}
        if request.method in ("PUT", "DELETE"):  # A proxy may repeat these. It removes the option, which the gateway then reports.
            headers["Connection"] = "Kernwick-Direct"
        try:
            connection.putrequest(request.method, self._path_prefix + request.path + ("?" + request.query if request.query else ""))
            for name, value in headers.items():
                connection.putheader(name, value.encode().decode("latin-1"))  # It sends the bytes of UTF-8.
            connection.endheaders()
            self._send_body(connection, request.body, on_progress)
            response = connection.getresponse()
            if response.getheader("Kernwick-Answer-To") != request_id:
                raise NoAnswerError(f"{self.address}: the response with status {response.status} is not from a gateway")
            if not self._fence.admit_history(response.getheader("Kernwick-History", "")):
                raise NoAnswerError(f"{self.address}: the answer is from the superseded history {response.getheader('Kernwick-History')}")
            self._tickets.store_ticket(response.getheader(TICKET_HEADER, ""))
            is_problem = response.getheader("Content-Type", "").startswith("application/problem+json")
            if not is_problem and response.status in (200, 202, 409):
                return response
            rejection = parse_problem(response.status, json.loads(response.read(MAX_PROBLEM_BYTES)))
            rejection.is_proxied = response.getheader("Kernwick-Proxied") is not None
            retry_after = int(response.getheader("Retry-After", "0"))
        except (OSError, http.client.HTTPException, ValueError) as error:
            raise NoAnswerError(f"{self.address}: {error or type(error).__name__}") from error
        raise classify_rejection(rejection, retry_after)

    @staticmethod
    def _send_body(connection: http.client.HTTPConnection, body: bytes, on_progress: Callable[[], None]) -> None:
        try:
            for offset in range(0, len(body), UPLOAD_PART_BYTES):
                connection.send(body[offset:offset + UPLOAD_PART_BYTES])
                on_progress()
        except (ConnectionError, ssl.SSLEOFError):
            pass  # A gateway rejects some requests without reading their body, and its answer says why.

    def fetch_document(self, request: Request, timeout: float, on_connected: Callable[[], None], on_progress: Callable[[], None]) -> Document:
        """Sends one copy of request, unless on_connected raises. Raises what open_connection and start_exchange raise."""
        connection = self.open_connection(timeout)
        try:
            on_connected()
            response = self.start_exchange(connection, request, on_progress)
            try:
                document: Document = json.loads(response.read() or b"{}")
            except (OSError, http.client.HTTPException, ValueError) as error:
                raise NoAnswerError(f"{self.address}: the answer is incomplete: {error}") from error
        except BaseException:
            connection.close()
            raise
        with self._lock:
            if response.will_close or len(self._idle_connections) >= MAX_IDLE_CONNECTION_COUNT:
                connection.close()
            else:
                self._idle_connections.append(connection)
        return document

    def close_idle_connections(self) -> None:
        with self._lock:
            while self._idle_connections:
                self._idle_connections.pop().close()


def parse_problem(status: int, document: Document) -> RejectedError:
    rejection = RejectedError(status, document.get("detail", ""), document.get("parameter", ""), document.get("final") is True, document.get("ticket", ""))
    rejection.remembered_for = document.get("remembered_for_ms", 0) / 1000
    return rejection


def classify_rejection(rejection: RejectedError, retry_after: float) -> Exception:
    """Returns a BusyError if another copy may succeed, and otherwise rejection."""
    is_temporary = rejection.status in (408, 429) or rejection.status >= 500 and rejection.status != 507
    return BusyError(rejection, retry_after) if is_temporary and not rejection.is_final else rejection


class GatewayList:
    """The gateways of a client, of which the one that answered last is tried first."""

    def __init__(self, addresses: Sequence[str], token: str, ca_file: str | None) -> None:
        if not addresses:
            raise ValueError("addresses must name at least one gateway")
        self.fence, self.tickets = HistoryFence(), TicketCache()
        tls_source = TLSContextSource(ca_file)
        self.gateways = [Gateway(address, token, tls_source.get_context, self.fence, self.tickets) for address in addresses]
        self.preferred_index = 0
