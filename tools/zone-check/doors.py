"""Clients that close, watch and release zones."""

import contextlib
import json
import random
import time

from fleet import SITE_PATH, ZONES, Fleet
from transport import ERRORS, open_response

LEVELS = ["applied", "applied", "delivered"]
MAX_EVENT_VALIDITY = 1.0


def release_zone(fleet, zone, holder, closure_id):
    path = f"{SITE_PATH}/zones/{zone}/closures/{holder}?closure_id={closure_id}"
    answer = fleet.call_until_definite("DELETE", path, {"zone": zone, "closed": False})
    fleet.recorder.add_event("release", zone=zone, holder=holder, closure_id=closure_id, **answer._asdict())


def observe_site(fleet: Fleet) -> None:
    """Reads the site's phase and all its zones, as a dashboard does."""
    fleet.recorder.add_event("site", **fleet.call_api("GET", SITE_PATH)._asdict())
    answer = fleet.call_api("GET", f"{SITE_PATH}/zones?level=applied")
    for body in answer.body.get("zones", []):
        fleet.recorder.add_event("clearance", zone=body["zone"], level="applied", sent=answer.sent, received=answer.received, body=body)
    time.sleep(0.05)


class Door:
    def __init__(self, fleet, holder, seed):
        self.fleet, self.holder, self.random = fleet, holder, random.Random(f"{seed} {holder}")
        self.previous_ids = {}

    def hold_zone(self):
        zone, level = self.random.choice(ZONES[:4]), self.random.choice(LEVELS)
        payload = {"zone": zone, "closed": True} if self.random.random() < 0.85 else None
        answer = self.fleet.call_until_definite("PUT", f"{SITE_PATH}/zones/{zone}/closures/{self.holder}?level={level}", payload)
        self.fleet.recorder.add_event("close", zone=zone, holder=self.holder, has_payload=bool(payload), **answer._asdict())
        self.fleet.recorder.add_event("clearance", zone=zone, level=level, sent=answer.sent, received=answer.received, body=answer.body)
        if zone in self.previous_ids and self.random.random() < 0.2:
            release_zone(self.fleet, zone, self.holder, self.previous_ids[zone])  # An earlier ID must release nothing.
        self.random.choice([self.poll_clearance, self.watch_clearance])(zone, level, time.monotonic() + self.random.uniform(0.2, 4))
        self.previous_ids[zone] = answer.body["closure_id"]
        release_zone(self.fleet, zone, self.holder, answer.body["closure_id"])
        time.sleep(self.random.choice([0, 1, 3]))

    def poll_clearance(self, zone, level, deadline):
        while time.monotonic() < deadline:
            wait = self.random.choice(["", "&wait=300ms"])
            answer = self.fleet.call_api("GET", f"{SITE_PATH}/zones/{zone}/clearance?level={level}{wait}")
            self.fleet.recorder.add_event("clearance", zone=zone, level=level, **answer._asdict())
            time.sleep(0.03)

    def watch_clearance(self, zone, level, deadline):
        path, port = f"{SITE_PATH}/zones/{zone}/clearance/events?level={level}", self.random.choice(self.fleet.gateways).port
        sent = time.monotonic()
        with contextlib.suppress(*ERRORS), open_response(port, "GET", path, headers=self.fleet.headers, timeout=6) as stream:
            while time.monotonic() < deadline and (line := stream.readline()):
                if line.startswith(b"data:"):
                    body = json.loads(line[5:])
                    valid_until = sent + (body.get("elapsed_ms", 0) + body.get("valid_for_ms", 0)) / 1000
                    self.fleet.recorder.add_event("clearance", zone=zone, level=level, body=body, valid_until=valid_until,
                                                  sent=max(sent, valid_until - MAX_EVENT_VALIDITY), received=time.monotonic())
