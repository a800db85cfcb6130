"""Clients that publish messages and read their receipts."""

import hashlib
import random
import time
import uuid

from fleet import PAYLOAD_CLASS, SITE, STATE_CLASS

# The largest payload and the interval, by priority.
LOADS = {"safety": (1024, 0.25), "normal": (8192, 0.12), "bulk": (200_000, 2.0)}


class Publisher:
    def __init__(self, fleet, priority, seed):
        self.fleet, self.priority, self.random = fleet, priority, random.Random(f"{seed} {priority}")
        self.message_ids = []

    def publish_message(self):
        max_size, interval = LOADS[self.priority]
        payload = self.random.randbytes(self.random.randint(16, max_size))
        path = f"/v1/messages?sender={SITE}/{self.priority}&priority={self.priority}&to=class%20in%20({STATE_CLASS},{PAYLOAD_CLASS})"
        answer = self.fleet.call_until_definite("POST", path, payload, {"Idempotency-Key": uuid.uuid4().hex})
        self.fleet.recorder.add_event("publish", sha256=hashlib.sha256(payload).hexdigest(), **answer._asdict())
        if answer.status == 202:
            self.message_ids.append(answer.body["id"])
        time.sleep(interval)

    def read_recent_status(self):
        time.sleep(0.1)
        if self.message_ids:
            self.read_status(random.choice(self.message_ids[-10:]), self.fleet.call_api)

    def read_status(self, message_id, call_api):
        for kind, suffix in (("status", ""), ("peers", "/peers")):
            self.fleet.recorder.add_event(kind, id=message_id, **call_api("GET", f"/v1/messages/{message_id}{suffix}")._asdict())
