"""One site's position feed. Its updates never overlap, so the history orders them."""

import random
import threading

from gated_robot import GATED_ZONE

POSITION_TTL = 4


class PositionFeed:
    """A caller holds `lock` from reading `positions` until its updates have returned."""

    def __init__(self, workloads, site):
        self.workloads = workloads
        self.site = site
        self.lock = threading.Lock()
        self.positions = {robot["name"]: robot["zones"] for robot in workloads.get_robots(site)}

    def choose_robot(self):
        return random.choice(sorted(self.positions.keys() - self.workloads.removed_names))

    def move_robot(self, name: str, zones: list[str]) -> None:
        """Reports every robot, because a report renews no other. A cold start or a removal can refuse a report."""
        self.positions[name] = zones
        path = f"/v1/sites/{self.site}/positions"
        while True:
            ticket = self.workloads.client.send_with_retries("PUT", path, body={"positions": {}})["body"].get("ledger_time")
            removed_names = set(self.workloads.removed_names)
            positions = {robot: zones for robot, zones in self.positions.items() if robot not in removed_names - {name}}
            body = {"positions": positions | {f"{self.site}-gated": [GATED_ZONE]}, "as_of": ticket, "ttl": f"{POSITION_TTL}s"}
            result = self.workloads.client.send_with_retries("PUT", path, body=body)
            is_overtaken = result["code"] == 412 or result["code"] in (404, 422) and removed_names != self.workloads.removed_names
            if not is_overtaken:
                self.workloads.history.write_event("positions", site=self.site, changes={name: zones}, names=list(positions), **result)
                return

    def send_report_without_ticket(self, name: str) -> None:
        self.workloads.send_change("positions_without_ticket", "PUT", f"/v1/sites/{self.site}/positions", {"positions": {name: []}})
