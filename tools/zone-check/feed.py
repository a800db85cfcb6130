"""A position feed that follows docs/concepts/positions.md."""

import random
import time
from typing import Any

from fleet import POSITION_TTL, SITE_PATH, Fleet
from replays import Replayer

REQUEST_TIMEOUT = 0.3
DELAY_PROBABILITY = 0.02


class Feed:
    """Takes a ticket, measures, and reports all its robots. It abandons a request that times out."""

    def __init__(self, fleet: Fleet, replayer: Replayer, source: str, echoes_ticket: bool) -> None:
        """With echoes_ticket, a report has the ticket of the previous answer. Otherwise the feed fetches one for each report."""
        self.fleet, self.replayer, self.source, self.echoes_ticket = fleet, replayer, source, echoes_ticket
        self.robots: list[Any] = []
        self.silent_until = self.ticket_received = 0.0
        self.ticket = ""

    def send_report(self, request: dict[str, Any]) -> int:
        """Returns the status code, and keeps the answer's ticket."""
        answer = self.fleet.call_api("PUT", f"{SITE_PATH}/positions", request, timeout=REQUEST_TIMEOUT)
        if request["positions"]:
            self.fleet.recorder.add_event("report", request=request, ticket_received=self.ticket_received, **answer._asdict())
        if "ledger_time" in answer.body:
            self.ticket, self.ticket_received = answer.body["ledger_time"], answer.received
        return answer.status

    def report_positions(self) -> None:
        time.sleep(max(0.1, self.silent_until - time.monotonic()))
        if not (self.echoes_ticket and self.ticket) and self.send_report({"positions": {}}) != 200:
            return
        batch = {robot: robot.announced_zones for robot in self.robots}
        request = {"positions": {robot.name: sorted(zones) for robot, zones in batch.items()},
                   "source": self.source, "as_of": self.ticket, "ttl": f"{POSITION_TTL}s"}
        self.replayer.add_report(request, self.ticket_received)
        if random.random() < DELAY_PROBABILITY:
            return  # The first copy that arrives, if any, is the replayer's.
        if self.send_report(request) == 200:
            for robot, zones in batch.items():
                robot.acknowledged_zones = zones
