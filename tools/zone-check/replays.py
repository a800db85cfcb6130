"""Delayed and duplicated requests, as a proxy or a paused gateway sends them."""

import collections
import random
import time
from typing import Any

from fleet import SITE, SITE_PATH, ZONES, Fleet

REPORT_COUNT = 100  # About 5 s of both feeds.
MEMBERS_PATH = f"/v1/members?selector=site={SITE},zone%20in%20({','.join(ZONES)})"


class Replayer:
    def __init__(self, fleet: Fleet, seed: int) -> None:
        self.fleet, self.random = fleet, random.Random(f"{seed} replays")
        self.reports: collections.deque[tuple[dict[str, Any], float]] = collections.deque(maxlen=REPORT_COUNT)

    def add_report(self, request: dict[str, Any], ticket_received: float) -> None:
        self.reports.append((request, ticket_received))

    def replay_report(self) -> None:
        """Sends an old position report, and reads the positions at once."""
        time.sleep(0.5)
        if self.reports:
            request, ticket_received = self.random.choice(self.reports)
            answer = self.fleet.call_api("PUT", f"{SITE_PATH}/positions", request)
            self.fleet.recorder.add_event("report", request=request, ticket_received=ticket_received, **answer._asdict())
            self.fleet.recorder.add_event("members", **self.fleet.call_api("GET", MEMBERS_PATH)._asdict())

    def replay_call(self) -> None:
        """Sends a close, a release or a publish again, with its call ID."""
        time.sleep(0.2)
        if self.fleet.answered_calls and not self.fleet.is_losing_history:
            call = self.random.choice(self.fleet.answered_calls)
            if call.loss_count == self.fleet.loss_count:  # A call without a ticket is executed again if its result is lost.
                answer = self.fleet.call_api(call.method, call.path, call.body, call.headers)
                self.fleet.recorder.add_event("replay", method=call.method, path=call.path, original=call.answer._asdict(), **answer._asdict())
