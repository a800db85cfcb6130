"""One call, as copies to one gateway after another.

Invariant: RejectedError and UnavailableError are raised for a change only if none of its copies can have taken effect, or still can.
The exception is a 410 for its ticket, after which only no further copy can.
"""

import queue
import threading
import time
from dataclasses import dataclass

from ._errors import OutcomeUnknownError, RejectedError, UnavailableError
from ._gateways import BusyError, GatewayList, NotSentError, Request
from ._models import Document
from ._tickets import FETCH_TICKET, TICKET_HEADER

#: A gateway answers 503 after 5 s, and 1 s more for each MiB, so a longer silence is that of a dead connection.
COPY_TIMEOUT = 6.0
#: A gateway stores a payload before it answers. That is expected to take no longer than at this rate.
MIN_STORAGE_BYTES_PER_SECOND = 4 << 20
#: The pause before a gateway that has failed gets another copy.
RETRY_DELAY = 0.1
#: Behind a single address, a further connection can reach another gateway.
MAX_COPY_COUNT_OF_SINGLE_ADDRESS = 3


@dataclass
class Call:
    """A request, and what is known of its copies."""

    request: Request
    #: The silence after which the next gateway gets a copy too.
    failover_delay: float
    #: An earlier copy has ended without an answer that excludes its effect.
    has_unknown_copy: bool = False
    #: The caller has repeated the call after an unknown outcome.
    is_resumed: bool = False


class CallRunner:
    """Sends the copies of one call until its deadline."""

    def __init__(self, gateways: GatewayList, call: Call, deadline: float) -> None:
        self._gateways, self._call, self._deadline = gateways, call, deadline
        self._is_change = call.request.method != "GET"
        self._answers: queue.SimpleQueue[tuple[int, Document | Exception]] = queue.SimpleQueue()
        count = len(gateways.gateways)
        self._open_counts, self._available_at = [0] * count, [0.0] * count
        self._max_open_count = MAX_COPY_COUNT_OF_SINGLE_ADDRESS if count == 1 else 1
        self._next_index = gateways.preferred_index
        self._next_copy_at = 0.0
        self._last_error: Exception = TimeoutError("no gateway has answered")
        #: A rejection of one copy, which stands once the open ones have ended too. No further copy is sent.
        self._rejection: RejectedError | None = None
        #: Guards the next two fields. A copy that connects after the call has ended is not sent, so it leaves no outcome unknown.
        self._lock = threading.Lock()
        self._has_ended = False
        self._sent_count = 0
        #: The sent copies that a gateway has answered with a problem.
        self._refused_count = 0

    def run_call(self) -> Document:
        try:
            document = self._wait_for_document()
        finally:
            with self._lock:
                self._has_ended = True
        if document is None:
            raise self._build_error()
        return document

    def _wait_for_document(self) -> Document | None:
        """Returns None at the deadline, or once a rejection stands."""
        while (now := time.monotonic()) < self._deadline and not (self._rejection and not any(self._open_counts)):
            wake_at = min(self._deadline, self._deadline if self._rejection else self._start_copy_if_due(now))
            try:
                index, answer = self._answers.get(timeout=max(0.0, wake_at - now))
            except queue.Empty:
                continue
            self._open_counts[index] -= 1
            if not isinstance(answer, Exception):
                self._gateways.preferred_index = index
                return answer
            self._record_failure(index, answer)
        return None

    def _start_copy_if_due(self, now: float) -> float:
        """Returns when to check again."""
        count = len(self._open_counts)
        indexes = [index % count for index in range(self._next_index, self._next_index + count)]
        indexes = [index for index in indexes if self._open_counts[index] < self._max_open_count]
        if not indexes:
            return self._deadline
        index = min(indexes, key=lambda candidate: max(self._available_at[candidate], now))
        if (due_at := max(self._next_copy_at, self._available_at[index])) > now:
            return due_at
        self._open_counts[index] += 1
        self._next_index = index + 1
        self._postpone_next_copy()
        threading.Thread(target=self._send_copy, args=(index,), daemon=True).start()
        return self._next_copy_at

    def _postpone_next_copy(self) -> None:
        self._next_copy_at = time.monotonic() + self._call.failover_delay + len(self._call.request.body) / MIN_STORAGE_BYTES_PER_SECOND

    def _send_copy(self, index: int) -> None:
        request = self._call.request
        timeout = COPY_TIMEOUT + self._call.failover_delay + len(request.body) / (1 << 20)
        try:
            self._answers.put((index, self._gateways.gateways[index].fetch_document(request, timeout, self._admit_copy, self._postpone_next_copy)))
        except Exception as error:  # The caller's thread decides what each means.
            self._answers.put((index, error))

    def _admit_copy(self) -> None:
        with self._lock:
            if self._has_ended:
                raise NotSentError("the call has ended")
            self._sent_count += 1

    def _record_failure(self, index: int, error: Exception) -> None:
        now = time.monotonic()
        self._next_copy_at, self._available_at[index] = now, now + RETRY_DELAY
        if not (isinstance(error, NotSentError) and isinstance(self._last_error, BusyError)):  # A gateway's answer explains more.
            self._last_error = error
        self._refused_count += isinstance(error, (RejectedError, BusyError))
        rejection = error.rejection if isinstance(error, BusyError) else error
        if isinstance(rejection, RejectedError) and rejection.is_proxied and self._may_have_executed_proxy_copy(rejection):
            self._call.has_unknown_copy = True
        if isinstance(error, RejectedError):
            # The refusal of a ticket holds for every copy that has it, so no further one can take effect.
            if error.is_final or error.ticket or not self._is_change:
                self._call.has_unknown_copy = self._call.has_unknown_copy or self._sent_count > self._refused_count
                raise error
            self._rejection = error
        elif isinstance(error, BusyError) and error.rejection.status == 429:
            # The overload is that of the site, so it holds for every gateway.
            self._available_at = [now + max(error.retry_after, RETRY_DELAY)] * len(self._available_at)
        elif not isinstance(error, NotSentError):
            self._call.has_unknown_copy = True

    def _may_have_executed_proxy_copy(self, rejection: RejectedError) -> bool:
        """A proxy's earlier copy has had each rejection that follows from the request or the token alone."""
        return rejection.status not in (400, 403, 413, 428) and self._call.request.headers.get(TICKET_HEADER) != FETCH_TICKET

    def _build_error(self) -> Exception:
        request, cause = self._call.request, self._rejection or self._last_error
        self._call.has_unknown_copy = self._call.has_unknown_copy or self._sent_count > self._refused_count
        if self._is_change and self._call.has_unknown_copy:
            return OutcomeUnknownError(f"the outcome of {request.method} {request.path} is unknown: {cause}")
        if isinstance(cause, BusyError) and cause.rejection.status == 429:
            return cause.rejection
        return self._rejection or UnavailableError(f"no gateway has served {request.method} {request.path}: {cause}")
