"""The order of the changes of one sender, or of one holder of a zone.

Invariant: a change is sent only once no copy of an earlier one in its scope can take effect any more.
"""

import dataclasses
import hashlib
import secrets
import threading
import time

from ._errors import KernwickError, RejectedError, UnavailableError
from ._failover import Call, CallRunner
from ._gateways import GatewayList, Request
from ._models import Document

CALL_ID_HEADER = "Kernwick-Call-Id"
KEY_HEADER = "Idempotency-Key"


def add_call_id(request: Request) -> Request:
    return dataclasses.replace(request, headers={**request.headers, CALL_ID_HEADER: secrets.token_urlsafe(16)})


def build_cancellation(request: Request) -> Request:
    """Returns the request after whose answer no copy of request can take effect."""
    if KEY_HEADER not in request.headers:
        return dataclasses.replace(request, query="&".join(filter(None, ["cancel=true", request.query])))
    body = f"{request.query}&payload_size={len(request.body)}&payload_sha256={hashlib.sha256(request.body).hexdigest()}"
    return dataclasses.replace(request, query="cancel=true", body=body.encode())


class Scope:
    """Sends changes one at a time, and remembers the one whose outcome is unknown."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        #: The request as the caller gave it, and its call.
        self._unresolved: tuple[Request, Call] | None = None
        #: The number of calls in progress or waiting. The client's lock guards it.
        self.user_count = 0

    def is_idle(self) -> bool:
        return self.user_count == 0 and self._unresolved is None

    def send_change(self, gateways: GatewayList, request: Request, failover_delay: float, deadline: float) -> Document:
        if not self._lock.acquire(timeout=max(0.0, deadline - time.monotonic())):
            raise UnavailableError(f"{request.method} {request.path} was not sent, because an earlier change is still in progress")
        try:
            call = self._resume_or_cancel(gateways, request, deadline) or Call(add_call_id(request), failover_delay)
            self._unresolved = (request, call)  # It stays after any exception but these two, also after KeyboardInterrupt.
            try:
                document = CallRunner(gateways, call, deadline).run_call()
            except (RejectedError, UnavailableError):
                self._unresolved = None
                raise
            self._unresolved = None
            return document
        finally:
            self._lock.release()

    def _resume_or_cancel(self, gateways: GatewayList, request: Request, deadline: float) -> Call | None:
        """Returns the unresolved call if request repeats it. A close is never resumed, since its closure may have been released since."""
        if self._unresolved is None:
            return None
        earlier_request, earlier = self._unresolved
        earlier.has_unknown_copy = True
        if request == earlier_request and request.method != "PUT":
            return earlier
        try:
            CallRunner(gateways, Call(build_cancellation(earlier.request), earlier.failover_delay), deadline).run_call()
        except KernwickError as error:
            if not (isinstance(error, RejectedError) and error.is_final):
                raise UnavailableError(f"{request.method} {request.path} was not sent, because an earlier change could not be cancelled: {error}") from error
        self._unresolved = None
        return None
