"""Robot programs that follow docs/integrate/device.md, and record every answer and motor command."""

import base64
import contextlib
import hashlib
import json
import random
import threading
import time

from cursors import Cursor
from fleet import BRAKING_TIME, MAX_STALENESS, SITE, ZONES, Node
from transport import ERRORS, open_response, send_request

POLL_INTERVAL = 0.04


class Robot:
    """The motors run until a deadline, and stand still BRAKING_TIME later."""

    def __init__(self, node, seed):
        self.node, self.name, self.random = node, node.name, random.Random(f"{seed} {node.name}")
        self.lock = threading.Lock()
        self.target_zone = self.random.choice(ZONES[:-1])  # The last zone stays closed.
        self.zones = {self.target_zone}
        # The feed copies announced_zones to acknowledged_zones once the ledger has them.
        self.announced_zones, self.acknowledged_zones = self.zones, None
        self.deadline = self.next_step_at = 0
        self.add_event("position", zones=sorted(self.zones))

    def add_event(self, kind, **fields):
        self.node.recorder.add_event(kind, robot=self.name, **fields)

    def send_request(self, method, path, body=None):
        return send_request(self.node.socket, method, path, body)

    def apply_brake(self):
        now = time.monotonic()
        if now < self.deadline:
            self.deadline = now
            self.add_event("motor", time=now, deadline=now)

    def apply_permit(self, answer, valid_for, closed_zones):
        """Drives, or brakes in a closed zone. A zone is announced before the robot enters it."""
        self.add_event("permit", sent=answer.sent, received=time.monotonic(), valid_for=valid_for, closed=sorted(closed_zones))
        now = time.monotonic()
        if self.zones & closed_zones or now >= answer.sent + valid_for:
            self.apply_brake()
            return
        self.deadline = answer.sent + valid_for
        self.add_event("motor", time=now, deadline=self.deadline)
        if now < self.next_step_at or self.acknowledged_zones is not self.announced_zones:
            return
        if self.announced_zones & closed_zones:
            self.announced_zones = self.zones
        elif self.announced_zones != self.zones:
            self.zones = self.announced_zones
            self.add_event("position", zones=sorted(self.zones))
        elif len(self.zones) > 1:
            self.add_event("position", zones=[self.target_zone])
            self.zones = self.announced_zones = {self.target_zone}
        else:
            self.target_zone = self.random.choice(sorted(set(ZONES) - closed_zones))
            self.announced_zones = self.zones | {self.target_zone}
            return
        self.next_step_at = now + self.random.uniform(0.1, 0.8)

    def read_entries(self, cursor_text):
        """Yields each entry after cursor_text and its payload, until the stream breaks."""
        request = {"cursor": cursor_text}
        with contextlib.suppress(*ERRORS), open_response(self.node.socket, "POST", "/v1/subscribe", request, timeout=None) as stream:
            while stream.status == 200 and (line := stream.readline()):
                entry = json.loads(line)
                payload = stream.read(entry["size"]) if entry["size"] else b""
                if len(payload) < entry["size"]:
                    return
                yield entry, payload


class StateRobot(Robot):
    """Moves by GET /v1/zones. It stores its own cursor, which survives its node's disk."""

    def __init__(self, node: Node, seed: int) -> None:
        super().__init__(node, seed)
        self.cursor = Cursor()

    def poll_node(self):
        answer = self.send_request("GET", "/v1/zones")
        closed_zones = set(answer.body.get("closed", []))
        if answer.body.get("current"):
            self.apply_permit(answer, answer.body["valid_for_ms"] / 1000, closed_zones)
            if not self.zones & closed_zones or time.monotonic() > self.deadline + BRAKING_TIME:
                self.send_request("PUT", "/v1/zones/handled", {"id": answer.body["id"]})
        is_hung = self.random.random() < 0.002
        time.sleep(3 if is_hung else POLL_INTERVAL)

    def handle_entries(self):
        for entry, payload in self.read_entries(self.cursor.format_text(is_commit=False)):
            statement = random.choices(["handled", "skipped", "omitted"], [96, 2, 2])[0]
            self.cursor.add_entry(entry, statement)
            self.add_event("entry", entry=entry, statement=statement, sha256=hashlib.sha256(payload).hexdigest())
            answer = self.send_request("PUT", "/v1/commit", {"cursor": self.cursor.format_text(is_commit=True)})
            if answer.status in (400, 422):
                raise RuntimeError(f"{self.name} refuses the cursor {self.cursor.format_text(is_commit=True)}: {answer.body}")
        time.sleep(POLL_INTERVAL)


class PayloadRobot(Robot):
    """Moves by GET /v1/health and the payloads of closures. Its node stores its cursor and closed zones."""

    closed_zones = None

    def poll_node(self):
        answer = self.send_request("GET", "/v1/health")
        health = answer.body
        with self.lock:
            if self.closed_zones is not None and health.get("ready") and health["uncommitted_count"] == 0:
                if (valid_for := MAX_STALENESS - health["staleness_ms"] / 1000) > 0:
                    self.apply_permit(answer, valid_for, self.closed_zones)
        time.sleep(POLL_INTERVAL)

    def handle_entries(self):
        time.sleep(POLL_INTERVAL)
        commit = self.send_request("GET", "/v1/commit")
        if commit.status != 200:
            return
        self.add_event("resume", ids=[element.partition(":")[0] for element in commit.body["cursor"].split(",") if element])
        self.closed_zones = set(json.loads(base64.b64decode(commit.body.get("state") or "") or "[]"))
        for entry, payload in self.read_entries(commit.body["cursor"]):
            self.add_event("entry", entry=entry, statement="handled", sha256=hashlib.sha256(payload).hexdigest())
            if entry["sender"] == f"{SITE}/kernwick.closures" and payload:
                self.apply_change(json.loads(payload))
            state = base64.b64encode(json.dumps(sorted(self.closed_zones)).encode()).decode()
            if self.send_request("PUT", "/v1/commit", {"cursor": entry["position"], "state": state}).status != 204:
                break
        with self.lock:
            self.closed_zones = None

    def apply_change(self, change):
        """Returns once the robot obeys change."""
        with self.lock:
            (self.closed_zones.add if change["closed"] else self.closed_zones.discard)(change["zone"])
            if not self.zones & self.closed_zones:
                return
            self.apply_brake()
        time.sleep(max(0, self.deadline + BRAKING_TIME - time.monotonic()))
