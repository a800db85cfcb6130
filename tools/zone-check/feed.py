"""A position feed."""

import time

from fleet import POSITION_TTL, SITE_PATH


class Feed:
    """Reports changed and lapsed positions, and renews the others. It abandons a request that times out."""

    def __init__(self, fleet, source, uses_as_of):
        self.fleet, self.source, self.uses_as_of = fleet, source, uses_as_of
        self.robots, self.lapsed_names = [], []
        self.sequence = self.silent_until = 0
        self.last_answer = None

    def report_positions(self):
        time.sleep(max(0.1, self.silent_until - time.monotonic()))
        self.sequence += 1
        batch = {robot: robot.announced_zones for robot in self.robots
                 if robot.announced_zones is not robot.acknowledged_zones or robot.name in self.lapsed_names}
        request = {"positions": {robot.name: sorted(zones) for robot, zones in batch.items()},
                   "source": self.source, "source_sequence": self.sequence, "ttl": f"{POSITION_TTL}s"}
        if self.uses_as_of and self.last_answer:
            request["as_of"] = self.last_answer.body["ledger_time"]
        answer = self.fleet.call_api("PUT", f"{SITE_PATH}/positions", request, timeout=0.3)
        self.fleet.recorder.add_event("report", request=request, **answer._asdict())
        if answer.status == 200:
            self.last_answer, self.lapsed_names = answer, answer.body.get("lapsed", [])
            for robot, zones in batch.items():
                robot.acknowledged_zones = zones
