"""The client workloads. Each `run_` method is the body of one thread."""

import dataclasses
import hashlib
import random
import threading
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor

from api_client import REQUEST_TIMEOUT
from position_feed import POSITION_TTL, PositionFeed

LONG_RETENTION = 1800
PROBE_WATCH_TIME = 3
LATE_PROBE_WATCH_TIME = 4


def drop_verified_sites(status):
    """Keeps the history small: the checker needs the counts of a site only while it is unverified."""
    if not status.get("unverified_sites"):
        status.pop("sites", None)


def build_closure_parameters(zone):
    """Returns the publish parameters of a closure that requires the robots in `zone`."""
    return {"priority": "safety", "subject": zone, "require": f"zone={zone}", "allow_empty_require": "true"}


@dataclasses.dataclass
class Publication:
    key: str
    query: dict
    site: str
    stream: str
    sites: list[str]
    classes: list[str]
    excluded_name: str | None
    retention: int
    payload: bytes

    def send(self, client):
        return client.send_with_retries("POST", "/v1/messages", self.query, self.payload, {"Idempotency-Key": self.key},
                                        REQUEST_TIMEOUT + len(self.payload) / 2**19)

    def get_fields(self):
        """Returns the fields of a history event, with the size and digest in place of the payload."""
        fields = vars(self) | {"size": len(self.payload), "sha256": hashlib.sha256(self.payload).hexdigest()}
        del fields["payload"]
        return fields


class Workloads:
    def __init__(self, client, local_client, history, members, reserved_names):
        """`reserved_names` are robots that have their own workload, and that no publication of this class selects."""
        self.reserved_names = reserved_names
        self.client = client
        self.local_client = local_client
        self.history = history
        self.members = members
        self.sites = sorted({member["site"] for member in members})
        self.run_id = uuid.uuid4().hex[:6]
        self.stop_event = threading.Event()
        self.late_watch_pool = ThreadPoolExecutor(64)
        self.message_ids = []
        self.long_retention_ids = set()
        self.closures = []
        self.latest_closure_ids = {}
        self.removed_names = set()
        self.position_feeds = {site: PositionFeed(self, site) for site in self.sites}

    def run_task(self, function, *arguments):
        try:
            function(*arguments)
        except Exception:  # The checker reports it, so that a dead thread cannot pass as a quiet run.
            self.history.write_event("error", detail=traceback.format_exc())

    def start_tasks(self, tasks):
        """Returns one started thread for each (function, *arguments)."""
        threads = [threading.Thread(target=self.run_task, args=task) for task in tasks]
        for thread in threads:
            thread.start()
        return threads

    def get_robots(self, site):
        return [member for member in self.members if member["site"] == site and member["class"] == "robot"]

    def get_zones(self, site):
        return sorted({zone for robot in self.get_robots(site) for zone in robot["zones"]})

    def wait_for_next_operation(self, mean_interval):
        """Sleeps for a random interval. Returns False once the run has ended."""
        return not self.stop_event.wait(random.uniform(0, 2 * mean_interval))

    def send_change(self, kind, method, path, request_body=None, needs_ticket=False, **fields):
        result = self.client.send_with_retries(method, path, body=request_body)
        if needs_ticket and result["code"] == 428:
            headers = {"Kernwick-Ticket": result["body"]["ticket"]}
            result = self.client.send_with_retries(method, path, body=request_body, headers=headers) | {"start": result["start"]}
        self.history.write_event(kind, **fields, **result)
        return result

    def create_publication(self, site, stream, content, sites, classes, retention, excluded_name=None, key=None,
                           **parameters):
        """The payload is the idempotency key followed by `content`."""
        key = key or uuid.uuid4().hex
        selector = f"site in ({','.join(sites)}),class in ({','.join(classes)})"
        selector += f",name notin ({','.join(filter(None, [*self.reserved_names, excluded_name]))})"
        query = {"sender": f"{site}/{stream}-{self.run_id}", "to": selector, "retention": f"{retention}s"} | parameters
        return Publication(key, query, site, stream, sites, classes, excluded_name, retention, key.encode() + content)

    def record_publish(self, publication, result):
        """Returns the message ID or None."""
        drop_verified_sites(result["body"])
        self.history.write_event("publish", **publication.get_fields(), **result)
        message_id = result["body"].get("id")
        if message_id:
            self.add_message(message_id, publication.retention)
        return message_id

    def add_message(self, message_id, retention):
        self.message_ids.append(message_id)
        if retention == LONG_RETENTION:
            self.long_retention_ids.add(message_id)

    def publish_message(self, site, stream, size, sites, classes, retention, content=None, **parameters):
        """Publishes `content`, or else `size` random bytes, and sometimes replays that. Returns the message ID or None."""
        publication = self.create_publication(site, stream, content or random.randbytes(size), sites, classes, retention,
                                              **parameters)
        is_probe = stream.startswith("probe")
        message_id = self.record_publish(publication, publication.send(self.local_client if is_probe else self.client))
        if message_id and not is_probe and random.random() < 0.1:
            is_modified = random.random() < 0.3
            replay = dataclasses.replace(publication, payload=publication.payload + b"x" * is_modified).send(self.client)
            drop_verified_sites(replay["body"])
            self.history.write_event("replay", id=message_id, is_modified=is_modified, **replay)
        return message_id

    def expire_message(self, message_id):
        self.long_retention_ids.discard(message_id)
        self.send_change("expire", "POST", f"/v1/messages/{message_id}/expire", id=message_id)

    def fetch_peers(self, message_id, is_final):
        """Reads every page of a message's peers. Returns the fields of a `peers` event, or None after a failure."""
        send = self.local_client.send_with_retries if is_final else self.client.send_once
        query = {"limit": 1000 if is_final else random.choice([40, 1000, 1000])}
        start = time.monotonic()
        peers = []
        while True:
            result = send("GET", f"/v1/messages/{message_id}/peers", query, timeout=1.2)
            if result["code"] != 200:
                self.history.write_event("failed_read", id=message_id, **result)
                return None
            peers += result["body"]["peers"]
            if "next" not in result["body"]:
                break
            query["after"] = result["body"]["next"]
        return {"id": message_id, "start": start, "end": result["end"], "gateway": result["gateway"], "is_final": is_final,
                "states": {peer["name"]: peer.get("reason") or peer["state"] for peer in peers},
                "required_names": [peer["name"] for peer in peers if peer["required"]],
                "applied_names": [peer["name"] for peer in peers if peer["applied"]]}

    def read_peers(self, message_id):
        """Records a message's peers. Returns the states by name, which are empty after a failure."""
        fields = self.fetch_peers(message_id, is_final=False)
        if fields:
            self.history.write_event("peers", **fields)
        return fields["states"] if fields else {}

    def read_status(self, message_id, query=None, is_final=False):
        send = self.local_client.send_with_retries if is_final else self.client.send_once
        query = query or {}
        result = send("GET", f"/v1/messages/{message_id}", query)
        drop_verified_sites(result["body"])
        kind = "status" if "outcome" in result["body"] else "failed_read"
        self.history.write_event(kind, id=message_id, has_wait="wait" in query, level=query.get("level"), **result)

    def run_mixed_sender(self, site, stream):
        while self.wait_for_next_operation(0.35):
            size = random.choices([0, 900, 1400, 20_000, 70_000, 600_000], [10, 40, 25, 15, 8, 1])[0]
            parameters = {"priority": "bulk" if size > 50_000 else random.choice(["safety", "normal", "bulk"]),
                          "threshold": random.choice(["all", "all", "90%", "51%", "2"])}
            if random.random() < 0.1:
                parameters["min_format"] = 2
            sites = random.sample(self.sites, random.randint(1, min(3, len(self.sites))))
            classes = random.choice([["robot"], ["scanner"], ["robot", "scanner"], ["robot", "scanner", "gateway"]])
            retention = random.choice([1, 3, 8, LONG_RETENTION, LONG_RETENTION])
            message_id = self.publish_message(site, stream, size, sites, classes, retention, **parameters)
            if message_id and random.random() < 0.08:
                self.expire_message(message_id)

    def run_closure_sender(self, site):
        """Competes with the site's other closure threads. All wake at the same multiples of 0.8 s."""
        while not self.stop_event.wait(0.8 - time.monotonic() % 0.8):
            zone = random.choice(self.get_zones(site))
            message_id = self.publish_message(
                site, "closures", 900, [site], ["robot"], random.choice([2, LONG_RETENTION, LONG_RETENTION]),
                if_latest=self.latest_closure_ids.get((site, zone), "none"), **build_closure_parameters(zone))
            if message_id:
                self.latest_closure_ids[site, zone] = message_id
                self.closures.append((message_id, zone))
                self.read_clearance(message_id, zone, {"wait": "300ms"})
                if random.random() < 0.1:
                    self.expire_message(message_id)

    def run_position_feed(self, site):
        """Moves robots in two steps, and sometimes loses a position or lets the ttl pass."""
        feed = self.position_feeds[site]
        while self.wait_for_next_operation(0.2):
            with feed.lock:
                name = feed.choose_robot()
                destination = random.choice(self.get_zones(site))
                feed.move_robot(name, [] if random.random() < 0.1 else sorted({destination, *feed.positions[name]}))
                time.sleep(0.1)
                feed.move_robot(name, [destination])
                if random.random() < 0.1:
                    feed.send_report_without_ticket(name)
                if random.random() < 0.01:
                    self.stop_event.wait(POSITION_TTL + 1.5)

    def choose_closure(self):
        return random.choice(self.closures[-4 * len(self.sites):])

    def read_clearance(self, message_id, zone, query=None):
        query = {"zone": zone} | (query or {})
        result = self.client.send_once("GET", f"/v1/messages/{message_id}/clearance", query)
        kind = "clearance" if "clear" in result["body"] else "failed_read"
        self.history.write_event(kind, id=message_id, zone=zone, level=query.get("level"), **result)

    def run_clearance_poller(self):
        while self.wait_for_next_operation(0.03):
            if self.closures:
                message_id, zone = self.choose_closure()
                self.read_clearance(message_id, zone if random.random() < 0.95 else "z00")

    def run_clearance_watcher(self):
        while self.wait_for_next_operation(0.1):
            if not self.closures:
                continue
            message_id, zone = self.choose_closure()
            path = f"/v1/messages/{message_id}/clearance/events"
            for start, end, name, data in self.client.read_events(path, {"zone": zone}, 5):
                if name in ("clearance", "heartbeat"):
                    # The read is at most one validity period (1 s) older than the event.
                    read_start = start + max(0, data.get("elapsed_ms", 0) / 1000 - 1)
                    self.history.write_event("clearance", id=message_id, zone=zone, start=read_start, end=end, body=data)

    def run_status_poller(self):
        while self.wait_for_next_operation(0.04):
            if self.message_ids:
                message_id = random.choice(self.message_ids[-random.choice([3, 20, 200, 1000]):])
                self.read_status(message_id, {"wait": "100ms"} if random.random() < 0.3 else None)
                self.read_peers(message_id)

    def watch_peers(self, message_id, duration):
        """Records the peer events of one stream. Returns whether the stream reached its end."""
        gateway = self.local_client.choose_gateway()
        open_time = time.monotonic()
        path = f"/v1/messages/{message_id}/events"
        for start, end, name, data in self.local_client.read_events(path, None, duration, gateway):
            if name == "peers":
                states = dict.fromkeys(data["names"], data.get("reason") or data["state"])
                self.history.write_event("peer_event", id=message_id, start=start, end=end, states=states)
            elif name == "end":
                return True
        self.history.write_event("incomplete_stream", id=message_id, gateway=gateway, start=open_time, end=time.monotonic())
        return False

    def watch_until_resolved(self, message_id, timeout):
        """Reopens the stream after failures. Returns whether it reached its end within `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            if self.watch_peers(message_id, deadline - time.monotonic()):
                return True
            time.sleep(0.02)
        return False

    def run_latency_probe(self, site, kind):
        """Publishes to the site's devices and watches the receipts, for promise P5. `kind` is a priority or "closure"."""
        while self.wait_for_next_operation(0.2):
            parameters = {"priority": kind}
            if kind == "closure":
                parameters = build_closure_parameters(random.choice(self.get_zones(site)))
            message_id = self.publish_message(site, f"probe-{kind}", 900, [site], ["robot", "scanner"], LONG_RETENTION,
                                              **parameters)
            if message_id and not self.watch_until_resolved(message_id, PROBE_WATCH_TIME):
                # Measures late receipts without delaying the next probe.
                self.late_watch_pool.submit(self.watch_until_resolved, message_id, LATE_PROBE_WATCH_TIME)

    def run_removals(self, delay):
        if self.stop_event.wait(delay):
            return
        for class_name in ("robot", "scanner"):
            name = random.choice([member["name"] for member in self.members if member["class"] == class_name])
            self.removed_names.add(name)
            self.send_change("remove", "DELETE", f"/v1/members/{name}", name=name)
