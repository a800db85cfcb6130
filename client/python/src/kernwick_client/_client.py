"""The calls of doors, senders and position feeds."""

import json
import math
import os
import secrets
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator, Mapping, Sequence

from ._errors import RejectedError
from ._failover import Call, CallRunner
from ._gateways import GatewayList, Request, build_path
from ._models import Clearance, Closure, Document, Level, Peer, Priority, Status, parse_clearance, parse_peer, parse_status
from ._ordering import KEY_HEADER, MAX_UNPURGED_CALL_AGE, Change, Scope, UnknownCalls, add_call_id
from ._watch import ClearanceWatch

FAILOVER_DELAY, URGENT_FAILOVER_DELAY = 0.5, 0.25
#: A gateway is silent during a wait, so a long one is divided into requests of this length.
WAIT_STEP = 0.5
#: An older ticket is likelier to be refused, which would repeat the upload.
MAX_PUBLISH_TICKET_AGE = 60.0
MAX_PEER_PAGE_LENGTH = 10_000
#: A proxy could refuse more, and then also the cancellation for which every later change of that scope would wait.
MAX_TEXT_BYTES, MAX_ZONE_PAYLOAD_BYTES, MAX_QUERY_BYTES = 2 << 10, 16 << 10, 400 << 10


def build_query(**parameters: str | None) -> str:
    return urllib.parse.urlencode({name: value for name, value in parameters.items() if value is not None}, quote_via=urllib.parse.quote)


def build_headers(headers: Mapping[str, str | None]) -> dict[str, str]:
    for name, value in headers.items():
        if value is not None and not (value and value.isprintable()):
            raise ValueError(f"{name} {value!r} must be printable and not empty")
    return {name: value for name, value in headers.items() if value is not None}


def format_duration(seconds: float | None) -> str | None:
    return None if seconds is None else f"{round(seconds * 1000)}ms"


def check_size(parameter: str, size: int, limit: int) -> None:
    if size > limit:
        raise RejectedError(413, f"{parameter} has {size} bytes, and the limit is {limit}", parameter, is_final=True)


class Client:
    """Calls any of several gateways, and repeats a call through the next when one fails or is silent. Threads may share it.

    Durations are in seconds. retry_timeout bounds the attempts of each call.
    """

    def __init__(self, addresses: str | Sequence[str], token: str, *, ca_file: str | None = None, retry_timeout: float = 30.0) -> None:
        listed = addresses.split(",") if isinstance(addresses, str) else addresses
        token = token.strip()
        if not token or not token.isprintable():
            raise ValueError("token must be printable and not empty")
        self._gateways = GatewayList([address.strip() for address in listed if address.strip()], token, ca_file)
        self._retry_timeout = retry_timeout
        self._lock = threading.Lock()
        self._scopes: dict[str, Scope] = {}
        self._unknown_calls = UnknownCalls()

    @classmethod
    def from_environment(cls) -> "Client":
        """Uses KERNWICK_API, KERNWICK_TOKEN and KERNWICK_CA, as the command line does."""
        for name in ("KERNWICK_API", "KERNWICK_TOKEN"):
            if not os.environ.get(name):
                raise ValueError(f"the environment variable {name} is not set")
        return cls(os.environ["KERNWICK_API"], os.environ["KERNWICK_TOKEN"], ca_file=os.environ.get("KERNWICK_CA") or None)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections."""
        for gateway in self._gateways.gateways:
            gateway.close_idle_connections()

    def close_zone(
        self, site: str, zone: str, holder: str, *, reason: str | None = None, payload: bytes = b"", content_type: str | None = None,
    ) -> Closure:
        """Returns once the closure is committed, in place of that holder's earlier one. The zone need not be clear yet."""
        check_size("reason", len((reason or "").encode()), MAX_TEXT_BYTES)
        document = self._change_zone("PUT", (site, zone, holder), build_query(reason=reason or None), payload, content_type)
        return Closure(site, zone, holder, document["closure_id"])

    def release_zone(self, closure: Closure, *, payload: bytes = b"", content_type: str | None = None) -> None:
        """Raises RejectedError with status 412 unless closure is its holder's latest."""
        check_size("closure_id", len(closure.id.encode()), MAX_TEXT_BYTES)
        self._change_zone("DELETE", (closure.site, closure.zone, closure.holder), build_query(closure_id=closure.id), payload, content_type)

    def watch_clearance(self, closure: Closure, *, level: Level = "delivered") -> ClearanceWatch:
        """Returns a watch that is clear only while the zone is, closure stands, and a gateway renews that in time."""
        path = build_path("sites", closure.site, "zones", closure.zone, "clearance", "events")
        return ClearanceWatch(self._gateways, Request("GET", path, build_query(level=level)), closure.id)

    def get_clearance(self, site: str, zone: str, *, level: Level = "delivered") -> Clearance:
        """Reads the zone once, for display. A door uses watch_clearance."""
        return parse_clearance(self._send_call(Request("GET", build_path("sites", site, "zones", zone, "clearance"), build_query(level=level))))

    def publish(
        self, payload: bytes, *, sender: str, to: str, require: str | None = None, allow_empty_require: bool = False,
        threshold: str | None = None, priority: Priority = "normal", retention: float | None = None, subject: str | None = None,
        if_latest: str | None = None, content_type: str | None = None, idempotency_key: str | None = None,
    ) -> Status:
        """Returns once the message is accepted. The messages of one sender are ordered as their calls are.

        After OutcomeUnknownError, an equal call with the same idempotency_key learns the outcome. Any other
        publish of that sender first cancels the earlier one, which therefore cannot be ordered after it.
        """
        query = build_query(
            sender=sender, to=to, require=require, allow_empty_require="true" if allow_empty_require else None, threshold=threshold,
            priority=priority, retention=format_duration(retention), subject=subject, if_latest=if_latest,
        )
        if not sender.partition("/")[0].strip("."):
            raise RejectedError(400, f"sender {sender!r} must have the form SITE/NAME", "sender", is_final=True)
        key = secrets.token_urlsafe(16) if idempotency_key is None else idempotency_key.strip(" ")  # HTTP removes those spaces.
        request = Request("POST", build_path("messages"), query, copy_payload(payload), build_headers({KEY_HEADER: key, "Content-Type": content_type}))
        change = Change(
            request, sender.partition("/")[0], URGENT_FAILOVER_DELAY if priority == "safety" else FAILOVER_DELAY,
            identity=None if idempotency_key is None else (sender, key), max_renewal_age=min(retention or MAX_UNPURGED_CALL_AGE, MAX_UNPURGED_CALL_AGE),
            max_ticket_age=math.inf if priority == "safety" else MAX_PUBLISH_TICKET_AGE,
        )
        return parse_status(self._send_ordered(sender, change))

    def get_status(self, message_id: str, *, level: Level = "delivered", wait: float = 0.0) -> Status:
        """Returns the status once its outcome at level is not pending, or after wait seconds."""
        deadline = time.monotonic() + wait
        while True:
            step = min(WAIT_STEP, deadline - time.monotonic())
            query = build_query(level=level, wait=format_duration(step) if step >= 0.001 else None)
            status = parse_status(self._send_call(Request("GET", build_path("messages", message_id), query), FAILOVER_DELAY + max(step, 0.0)))
            if status.outcome != "pending" or time.monotonic() >= deadline:
                return status

    def list_peers(self, message_id: str, *, state: str | None = None) -> Iterator[Peer]:
        """Yields the targets of a message, or those that are "pending", "delivered" or "refused"."""
        after = None
        while True:
            query = build_query(state=state, limit=str(MAX_PEER_PAGE_LENGTH), after=after)
            page = self._send_call(Request("GET", build_path("messages", message_id, "peers"), query))
            yield from map(parse_peer, page["peers"])
            if not (after := page.get("next")):
                return

    def measure_positions(
        self, site: str, measure: Callable[[], Mapping[str, Sequence[str]]], *, ttl: float | None = None, lookahead: float | None = None,
    ) -> list[str]:
        """Takes a ticket, calls measure once, and reports the zones that it returns for each robot.

        measure must read the positions during its call, and omit each robot that it cannot locate. After any error, call this
        method again, so that it measures again. Returns the site's robots whose position has lapsed or is unknown.
        """
        ticket = self._send_call(Request("GET", build_path("sites", site, "ticket")), URGENT_FAILOVER_DELAY)["ticket"]
        positions = measure()
        for name, zones in positions.items():
            if isinstance(zones, str):
                raise TypeError(f"the zones of {name} must be a list, not the string {zones!r}")
        body = json.dumps({"positions": {name: list(zones) for name, zones in positions.items()}, "as_of": ticket}).encode()
        query = build_query(ttl=format_duration(ttl), lookahead=format_duration(lookahead))
        document = self._send_call(add_call_id(Request("PUT", build_path("sites", site, "positions"), query, body)), URGENT_FAILOVER_DELAY)
        return list(document.get("lapsed", ()))

    def _change_zone(self, method: str, names: tuple[str, str, str], query: str, payload: bytes, content_type: str | None) -> Document:
        check_size("payload", len(payload), MAX_ZONE_PAYLOAD_BYTES)
        check_size("Content-Type", len((content_type or "").encode()), MAX_TEXT_BYTES)
        site, zone, holder = names
        path = build_path("sites", site, "zones", zone, "closures", holder)
        request = Request(method, path, query, copy_payload(payload), build_headers({"Content-Type": content_type}))
        return self._send_ordered(path, Change(request, site, URGENT_FAILOVER_DELAY, identity=(path, query) if method == "DELETE" else None))

    def _send_call(self, request: Request, failover_delay: float = FAILOVER_DELAY) -> Document:
        return CallRunner(self._gateways, Call(request, failover_delay), time.monotonic() + self._retry_timeout).run_call()

    def _send_ordered(self, scope_name: str, change: Change) -> Document:
        request = change.request
        check_size("the URL with the headers", len("".join([request.path, request.query, *request.headers.values()]).encode()), MAX_QUERY_BYTES)
        with self._lock:
            scope = self._scopes.setdefault(scope_name, Scope(self._gateways, self._unknown_calls))
            scope.user_count += 1
        try:
            return scope.send_change(change, time.monotonic() + self._retry_timeout)
        finally:
            with self._lock:
                scope.user_count -= 1
                if scope.is_idle():
                    del self._scopes[scope_name]


def copy_payload(payload: bytes) -> bytes:
    """Copies a mutable buffer, since a copy of the call may still be sent after it has returned. It refuses text and numbers."""
    return payload if isinstance(payload, bytes) else bytes(memoryview(payload))
