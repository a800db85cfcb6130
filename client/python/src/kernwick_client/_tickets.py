"""The tickets with which a ledger refuses the late copies of a publish, a close or a release."""

import math
import threading
import time

TICKET_HEADER = "Kernwick-Ticket"
#: The value of TICKET_HEADER that executes nothing, and gets a 428 with a ticket.
FETCH_TICKET = "fetch"


class TicketCache:
    """The latest ticket that each site has sent. Any ticket from before a call is safe for it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._by_site: dict[str, tuple[str, float]] = {}

    def store_ticket(self, text: str) -> None:
        """Takes the TICKET_HEADER of an answer. The text of a ticket starts with its site and a tilde."""
        site, separator, _ = text.partition("~")
        if separator and "," not in text:
            with self._lock:
                self._by_site[site] = (text, time.monotonic())

    def get_ticket(self, site: str, max_age: float = math.inf) -> str | None:
        with self._lock:
            text, received_at = self._by_site.get(site, (None, 0.0))
        return text if time.monotonic() - received_at < max_age else None
