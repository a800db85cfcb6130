"""The order of the changes of one sender, or of one holder of a zone.

Invariants: a change is sent only once no copy of an earlier one in its scope can take effect any more.
The outcome of a change that repeats an unknown one is unknown until a ledger has answered it.
"""

import dataclasses
import hashlib
import math
import secrets
import threading
import time
from dataclasses import dataclass

from ._errors import KernwickError, OutcomeUnknownError, RejectedError, UnavailableError
from ._failover import Call, CallRunner
from ._gateways import GatewayList, Request, build_path
from ._models import Document
from ._tickets import FETCH_TICKET, TICKET_HEADER

CALL_ID_HEADER = "Kernwick-Call-Id"
KEY_HEADER = "Idempotency-Key"
MAX_UNKNOWN_CALL_COUNT = 1 << 15
#: No copy of a younger call can have been executed and forgotten, unless its retention is shorter.
MAX_UNPURGED_CALL_AGE = 1.0
#: A rejection with one of these statuses can be about other content than that of an earlier call with the same key.
CONTENT_STATUSES = (400, 413, 422)


@dataclass(frozen=True)
class Change:
    """A publish, a close or a release, as the caller gave it."""

    request: Request
    site: str
    failover_delay: float
    #: Equal in the changes that repeat each other: publishes with the caller's key, or releases of one closure.
    identity: tuple[str, str] | None = None
    #: The age of the call from which a 410 may be about a copy of it.
    max_renewal_age: float = MAX_UNPURGED_CALL_AGE
    #: The age from which the change waits for a new ticket.
    max_ticket_age: float = math.inf

    def describe_request(self) -> str:
        return f"{self.request.method} {self.request.path}"


class UnknownCalls:
    """The call IDs of the latest changes whose outcome no ledger has decided. A cancellation does not decide it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._call_ids: dict[tuple[str, str], str] = {}

    def find_call_id(self, change: Change) -> str | None:
        with self._lock:
            return self._call_ids.get(change.identity) if change.identity else None

    def add_call(self, change: Change, call_id: str) -> None:
        if change.identity:
            with self._lock:
                self._call_ids[change.identity] = call_id
                if len(self._call_ids) > MAX_UNKNOWN_CALL_COUNT:
                    del self._call_ids[next(iter(self._call_ids))]

    def remove_call(self, change: Change) -> None:
        if change.identity:
            with self._lock:
                self._call_ids.pop(change.identity, None)


def set_header(request: Request, name: str, value: str) -> Request:
    return dataclasses.replace(request, headers={**request.headers, name: value})


def add_call_id(request: Request) -> Request:
    return set_header(request, CALL_ID_HEADER, secrets.token_urlsafe(16))


def build_cancellation(request: Request) -> Request:
    """Returns the request after whose answer no copy of request can take effect."""
    request = dataclasses.replace(request, headers={name: value for name, value in request.headers.items() if name != TICKET_HEADER})
    if KEY_HEADER not in request.headers:
        return dataclasses.replace(request, query="&".join(filter(None, ["cancel=true", request.query])))
    body = f"{request.query}&payload_size={len(request.body)}&payload_sha256={hashlib.sha256(request.body).hexdigest()}"
    return dataclasses.replace(request, query="cancel=true", body=body.encode())


class Scope:
    """Sends changes one at a time, and remembers the one of which a copy may still take effect."""

    def __init__(self, gateways: GatewayList, unknown_calls: UnknownCalls) -> None:
        self._gateways, self._unknown_calls = gateways, unknown_calls
        self._lock = threading.Lock()
        self._unresolved: tuple[Change, Call] | None = None
        #: The number of calls in progress or waiting. The client's lock guards it.
        self.user_count = 0

    def is_idle(self) -> bool:
        return self.user_count == 0 and self._unresolved is None

    def send_change(self, change: Change, deadline: float) -> Document:
        if not self._lock.acquire(timeout=max(0.0, deadline - time.monotonic())):
            cause = UnavailableError(f"{change.describe_request()} was not sent, because an earlier change is still in progress")
            raise self._explain_failure(change, cause)
        try:
            try:
                document = self._run_change(change, deadline)
            except (RejectedError, UnavailableError) as error:
                if not (isinstance(error, RejectedError) and error.is_final):
                    raise self._explain_failure(change, error) from error.__cause__
                if change.request.method == "DELETE" or error.status not in CONTENT_STATUSES:
                    self._unknown_calls.remove_call(change)
                raise
            except BaseException:  # Also KeyboardInterrupt.
                if self._unresolved and self._unresolved[0].request == change.request:
                    self._unknown_calls.add_call(change, self._unresolved[1].request.headers[CALL_ID_HEADER])
                raise
            self._unknown_calls.remove_call(change)
            return document
        finally:
            self._lock.release()

    def _explain_failure(self, change: Change, cause: KernwickError) -> KernwickError:
        """Returns cause, which says that change has had no effect, unless change repeats a call whose outcome is unknown."""
        if self._unknown_calls.find_call_id(change) is None:
            return cause
        return OutcomeUnknownError(f"the outcome of an earlier {change.describe_request()} is still unknown: {cause}")

    def _run_change(self, change: Change, deadline: float) -> Document:
        call = self._resume_or_cancel(change, deadline) or self._create_call(change, deadline)
        started_at, is_forgotten = time.monotonic(), False
        while True:
            self._unresolved = (change, call)  # It stays after any exception but these two, also after KeyboardInterrupt.
            try:
                document = CallRunner(self._gateways, call, deadline).run_call()
            except (RejectedError, UnavailableError) as error:
                self._unresolved = None
                # A resumed call is older than started_at.
                is_forgotten |= is_ticket_gone(error) and (call.is_resumed or time.monotonic() - started_at >= get_renewal_age(change, error))
                renewed = None if is_forgotten and change.request.method == "POST" else self._renew_call(change, call, error)
                if renewed and time.monotonic() < deadline:
                    call = renewed
                    continue
                if is_forgotten or is_ticket_gone(error) or call.has_unknown_copy and not (isinstance(error, RejectedError) and error.is_final):
                    self._unknown_calls.add_call(change, call.request.headers[CALL_ID_HEADER])
                    raise OutcomeUnknownError(f"the outcome of {change.describe_request()} is unknown: {error}") from error
                raise
            self._unresolved = None
            return document

    def _create_call(self, change: Change, deadline: float) -> Call:
        if self._gateways.tickets.get_ticket(change.site, change.max_ticket_age) is None:
            try:
                CallRunner(self._gateways, Call(Request("GET", build_path("sites", change.site, "ticket")), change.failover_delay), deadline).run_call()
            except RejectedError:
                pass  # The change gets the same rejection, and its own explanation.
        request = set_header(add_call_id(change.request), TICKET_HEADER, self._gateways.tickets.get_ticket(change.site) or FETCH_TICKET)
        if change.request.method == "DELETE" and (call_id := self._unknown_calls.find_call_id(change)):
            request = set_header(request, CALL_ID_HEADER, call_id)  # It gets the answer of the earlier release.
        return Call(request, change.failover_delay)

    def _renew_call(self, change: Change, call: Call, error: KernwickError) -> Call | None:
        """Returns the call that continues change after error, if error is only about the ticket or the ID of call."""
        if not isinstance(error, RejectedError):
            return None
        if error.status == 409 and error.parameter == CALL_ID_HEADER and self._unknown_calls.find_call_id(change):
            self._unknown_calls.remove_call(change)  # The earlier call was cancelled before it had an effect.
            return Call(add_call_id(call.request), call.failover_delay)
        if not error.ticket:
            return None
        # After a 412, no copy can take effect. The caller still waits, so its call is concurrent with the later change.
        request = set_header(add_call_id(call.request) if error.status == 412 else call.request, TICKET_HEADER, error.ticket)
        return Call(request, call.failover_delay, has_unknown_copy=call.has_unknown_copy and error.status == 410)

    def _resume_or_cancel(self, change: Change, deadline: float) -> Call | None:
        """Returns the unresolved call if change repeats it. A close is never resumed, since its closure may have been released since."""
        if self._unresolved is None:
            return None
        earlier_change, earlier = self._unresolved
        earlier.has_unknown_copy = True
        if change.request == earlier_change.request and change.request.method != "PUT":
            earlier.is_resumed = True
            return earlier
        try:
            CallRunner(self._gateways, Call(build_cancellation(earlier.request), earlier.failover_delay), deadline).run_call()
        except KernwickError as error:
            if not (isinstance(error, RejectedError) and error.is_final):
                raise UnavailableError(f"{change.describe_request()} was not sent, because an earlier change could not be cancelled: {error}") from error
        self._unresolved = None
        return None


def get_renewal_age(change: Change, error: KernwickError) -> float:
    """Returns the age of the call from which error, a 410, may be about a copy of it."""
    return max(change.max_renewal_age, error.remembered_for if isinstance(error, RejectedError) else 0.0)


def is_ticket_gone(error: KernwickError) -> bool:
    return isinstance(error, RejectedError) and error.status == 410 and error.parameter == TICKET_HEADER
