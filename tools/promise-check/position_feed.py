"""One site's position feed. Its updates never overlap, so the history orders them."""

import random
import threading

POSITION_TTL = 4


class PositionFeed:
    """A caller holds `lock` from reading `positions` until its updates have returned."""

    def __init__(self, workloads, site):
        self.workloads = workloads
        self.site = site
        self.lock = threading.Lock()
        self.positions = {robot["name"]: robot["zones"] for robot in workloads.get_robots(site)}
        self.sequence = workloads.client.send_with_retries("GET", f"/v1/sites/{site}")["body"]["source_sequence"] + 10

    def choose_robot(self):
        return random.choice(sorted(self.positions.keys() - self.workloads.removed_names))

    def move_robot(self, name, zones):
        self.sequence += 1
        self.send_positions("positions", {name: zones}, self.sequence)
        self.positions[name] = zones

    def send_stale_update(self, name):
        self.send_positions("stale_positions", {name: []}, self.sequence - 1)

    def send_positions(self, kind, changes, source_sequence):
        body = {"positions": changes, "source_sequence": source_sequence, "ttl": f"{POSITION_TTL}s"}
        self.workloads.send_change(kind, "PUT", f"/v1/sites/{self.site}/positions", body, site=self.site, changes=changes)
