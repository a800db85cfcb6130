"""One site's position feed. Its updates never overlap, so the history orders them."""

import random
import threading

from gated_robot import GATED_ZONE

POSITION_SOURCE = "promise-check"
POSITION_TTL = 4


class PositionFeed:
    """A caller holds `lock` from reading `positions` until its updates have returned."""

    def __init__(self, workloads, site):
        self.workloads = workloads
        self.site = site
        self.lock = threading.Lock()
        self.positions = {robot["name"]: robot["zones"] for robot in workloads.get_robots(site)}
        self.lapsed_names = [*self.positions, f"{site}-gated"]
        self.sequence = workloads.client.send_with_retries("GET", f"/v1/sites/{site}")["body"]["source_sequence"] + 10

    def choose_robot(self):
        return random.choice(sorted(self.positions.keys() - self.workloads.removed_names))

    def move_robot(self, name, zones):
        """Also reports the positions that had lapsed at the previous update, because no update renews those."""
        self.sequence += 1
        changes = {lapsed_name: self.positions.get(lapsed_name, [GATED_ZONE]) for lapsed_name in self.lapsed_names}
        result = self.send_positions("positions", changes | {name: zones}, self.sequence)
        self.lapsed_names = result["body"].get("lapsed", [])
        self.positions[name] = zones

    def send_stale_update(self, name):
        self.send_positions("stale_positions", {name: []}, self.sequence - 1)

    def send_positions(self, kind, changes, source_sequence):
        body = {"positions": changes, "source": POSITION_SOURCE, "source_sequence": source_sequence, "ttl": f"{POSITION_TTL}s"}
        return self.workloads.send_change(kind, "PUT", f"/v1/sites/{self.site}/positions", body, site=self.site, changes=changes)
