"""The clearance of a zone as a stream of states that hold only for a period.

Invariant: a state is clear only before sent_at + elapsed_ms + valid_for_ms, where sent_at precedes the stream's request.
An event can wait in a buffer for any time, so its arrival proves nothing.
"""

import contextlib
import http.client
import json
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NoReturn

from ._errors import RejectedError
from ._gateways import BusyError, Gateway, GatewayList, NoAnswerError, NotSentError, Request, classify_rejection, parse_problem, read_clock
from ._models import Clearance, Document, parse_clearance

#: A gateway sends an event every 250 ms. The silence after which another is tried doubles, up to its maximum, while none delivers one.
MIN_SILENCE_TIMEOUT, MAX_SILENCE_TIMEOUT = 0.5, 4.0
#: A stream whose events are older than this on arrival is replaced.
MAX_EVENT_AGE = 0.5
#: More than clock drift can add to the gateway's lead between two events.
MAX_CLOCK_LEAD = 0.05
#: The longest wait between two checks of the clock, because a timeout does not count a suspend.
LAPSE_CHECK_INTERVAL = 0.02
RECONNECT_DELAY = 0.05
MAX_LINE_BYTES = 8 << 20


@dataclass(frozen=True)
class ClearanceState:
    """What a door may rely on. is_clear reads the clock at each access, so a stored state lapses by itself."""

    #: The latest answer, or None if there is none.
    clearance: Clearance | None
    #: Why the zone was not clear for this door when the state was made. It is empty if it was, or if only robots block.
    cause: str
    #: The reading of CLOCK_BOOTTIME at which the zone stops being clear, or 0.
    clear_until: float = 0.0

    @property
    def remaining_seconds(self) -> float:
        """The time for which the door may be unlocked from now. Give it to a lock that closes by itself."""
        return max(0.0, self.clear_until - read_clock())

    @property
    def is_clear(self) -> bool:
        return self.remaining_seconds > 0

    def __bool__(self) -> NoReturn:
        raise TypeError("a ClearanceState has no truth value; test its is_clear")


@dataclass(frozen=True)
class TimedEvent:
    clearance: Clearance
    history: str
    valid_until: float


def read_events(response: http.client.HTTPResponse) -> Iterator[tuple[str, bytes]]:
    """Yields the name and the data of each complete server-sent event, and an empty name for a comment."""
    name, data = "", b""
    while (line := response.readline(MAX_LINE_BYTES)).endswith(b"\n"):
        field, _, value = line.rstrip(b"\r\n").partition(b":")
        if field == b"event":
            name = value.strip().decode()
        elif field == b"data":
            data += value
        elif not line.strip():
            yield name, data
            name, data = "", b""


class ClearanceWatch:
    """Follows the clearance of a zone through any gateway, until it is closed. Use it in a with statement."""

    def __init__(self, gateways: GatewayList, request: Request, closure_id: str) -> None:
        self._gateways, self._request, self._closure_id = gateways, request, closure_id
        self._changed = threading.Condition()
        self._latest: TimedEvent | None = None
        self._rejection: RejectedError | None = None
        self._closed = threading.Event()
        threading.Thread(target=self._follow_streams, daemon=True).start()

    def __enter__(self) -> "ClearanceWatch":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the watch. Its connection closes with the next event."""
        self._closed.set()

    def get_state(self) -> ClearanceState:
        """Returns the present state. Raises RejectedError once a gateway has refused the watch, as for a revoked token."""
        if self._rejection:
            raise self._rejection
        latest = self._latest
        if latest is None or self._closed.is_set() or not self._gateways.fence.admit_history(latest.history):
            return ClearanceState(None, "silence")
        clearance = latest.clearance
        if clearance.cause == "ledger_distant":
            return ClearanceState(clearance, clearance.cause)
        if read_clock() >= latest.valid_until:
            return ClearanceState(clearance, "lapsed")
        if all(holder.closure_id != self._closure_id for holder in clearance.holders):
            return ClearanceState(clearance, "released")  # Whoever holds the zone instead may reopen it at any time.
        return ClearanceState(clearance, clearance.cause, latest.valid_until if clearance.was_clear else 0.0)

    def wait_for_change(self, previous: ClearanceState, timeout: float) -> ClearanceState:
        """Returns the state once it differs from previous, which includes a renewal and a lapse, or after timeout seconds."""
        deadline = read_clock() + timeout
        with self._changed:
            while (state := self.get_state()) == previous and (remaining := deadline - read_clock()) > 0:
                self._changed.wait(min(remaining, LAPSE_CHECK_INTERVAL))
        return state

    def wait_until_clear(self, timeout: float) -> ClearanceState:
        """Returns the state once it is clear or the closure is released, or after timeout seconds."""
        deadline, state = read_clock() + timeout, self.get_state()
        while not state.is_clear and state.cause != "released" and (remaining := deadline - read_clock()) > 0:
            state = self.wait_for_change(state, remaining)
        return state

    def __iter__(self) -> Iterator[ClearanceState]:
        """Yields the present state, and then each change, renewal and lapse, and at least one state a second. A slow reader skips to the latest."""
        state = self.get_state()
        while not self._closed.is_set():
            yield state
            state = self.wait_for_change(state, 1.0)

    def _follow_streams(self) -> None:
        gateways = self._gateways.gateways
        index, failure_count = self._gateways.preferred_index, 0
        while not self._closed.is_set():
            before = self._latest
            try:
                self._read_stream(gateways[index % len(gateways)], min(MAX_SILENCE_TIMEOUT, MIN_SILENCE_TIMEOUT * 2 ** min(failure_count // len(gateways), 3)))
            except RejectedError as rejection:
                self._rejection = rejection
                return
            except (NotSentError, NoAnswerError, BusyError, OSError, http.client.HTTPException, ValueError, KeyError):
                pass  # The state lapses by itself unless the next gateway renews it.
            index, failure_count = index + 1, failure_count + 1 if self._latest is before else 0
            self._closed.wait(RECONNECT_DELAY if failure_count % len(gateways) == 0 else 0)

    def _read_stream(self, gateway: Gateway, silence_timeout: float) -> None:
        """Returns when the stream ends, or should be replaced."""
        with contextlib.closing(gateway.open_connection(silence_timeout)) as connection:
            sent_at = event_at = read_clock()
            with gateway.start_exchange(connection, self._request, lambda: None) as response:
                for name, data in read_events(response):
                    now = read_clock()
                    if name == "error":
                        problem: Document = json.loads(data)
                        raise classify_rejection(parse_problem(problem["status"], problem), 0)
                    if name in ("clearance", "heartbeat"):
                        document: Document = json.loads(data)
                        age = now - sent_at - document.get("elapsed_ms", 0) / 1000
                        if not self._gateways.fence.admit_history(document.get("history", "")):
                            return
                        # A large lead means that this machine's clock has stood still, so neither this event nor the previous one holds.
                        if age < -MAX_CLOCK_LEAD:
                            self._store_event(document, valid_until=0.0)
                            return
                        sent_at, event_at = sent_at + min(age, 0.0), now  # The gateway's clock may run faster.
                        self._store_event(document, valid_until=now - max(age, 0.0) + document.get("valid_for_ms", 0) / 1000)
                        if age > MAX_EVENT_AGE:
                            return
                    if self._closed.is_set() or now - event_at > 2 * silence_timeout:
                        return

    def _store_event(self, document: Document, valid_until: float) -> None:
        with self._changed:
            self._latest = TimedEvent(parse_clearance(document), document.get("history", ""), valid_until)
            self._changed.notify_all()
