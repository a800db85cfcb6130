"""The client workloads. Each `run_` method is the body of one thread."""

import hashlib
import random
import threading
import time
import uuid

from api_client import REQUEST_TIMEOUT

POSITION_TTL = 4
LONG_RETENTION = 1800


class Workloads:
    def __init__(self, client, history, members):
        self.client = client
        self.history = history
        self.members = members
        self.sites = sorted({member["site"] for member in members})
        self.run_id = uuid.uuid4().hex[:6]
        self.stop_event = threading.Event()
        self.message_ids = []
        self.closures = []
        self.latest_closure_ids = {}
        self.removed_names = set()

    def get_robots(self, site):
        return [member for member in self.members if member["site"] == site and member["class"] == "robot"]

    def get_zones(self, site):
        return sorted({zone for robot in self.get_robots(site) for zone in robot["zones"]})

    def wait_for_next_operation(self, mean_interval):
        """Sleeps for a random interval. Returns False once the run has ended."""
        return not self.stop_event.wait(random.uniform(0, 2 * mean_interval))

    def send_change(self, kind, method, path, request_body=None, **fields):
        result = self.client.send_with_retries(method, path, body=request_body)
        self.history.write_event(kind, **fields, **result)

    def publish_message(self, site, stream, size, sites, classes, retention, **parameters):
        """Publishes a unique payload, and sometimes repeats its key. Returns the message ID or None."""
        key = uuid.uuid4().hex
        payload = key.encode() + random.randbytes(size)
        selector = f"site in ({','.join(sites)}),class in ({','.join(classes)})"
        query = {"sender": f"{site}/{stream}-{self.run_id}", "to": selector, "retention": f"{retention}s"} | parameters
        timeout = REQUEST_TIMEOUT + size / 2**19

        def send_payload(body):
            return self.client.send_with_retries("POST", "/v1/messages", query, body, {"Idempotency-Key": key}, timeout)

        result = send_payload(payload)
        self.history.write_event(
            "publish", key=key, query=query, site=site, stream=stream, sites=sites, classes=classes,
            retention=retention, size=len(payload), sha256=hashlib.sha256(payload).hexdigest(), **result)
        message_id = result["body"].get("id")
        if message_id:
            self.message_ids.append(message_id)
            if stream != "probe" and random.random() < 0.2:
                is_modified = random.random() < 0.3
                replay = send_payload(payload + b"x" * is_modified)
                self.history.write_event("replay", id=message_id, is_modified=is_modified, **replay)
        return message_id

    def read_peers(self, message_id, is_final=False):
        """Reads every page of a message's peers. Returns the states by name, or None after a failure."""
        send = self.client.send_with_retries if is_final else self.client.send_once
        query = {"limit": random.choice([40, 1000, 1000])}
        start = time.monotonic()
        states, required_names = {}, []
        while True:
            result = send("GET", f"/v1/messages/{message_id}/peers", query, timeout=1.2)
            if result["code"] != 200:
                self.history.write_event("failed_read", id=message_id, **result)
                return None
            for peer in result["body"]["peers"]:
                states[peer["name"]] = peer.get("reason") or peer["state"]
                required_names += [peer["name"]] * peer["required"]
            if "next" not in result["body"]:
                break
            query["after"] = result["body"]["next"]
        self.history.write_event("peers", id=message_id, start=start, end=result["end"], gateway=result["gateway"],
                                 states=states, required_names=required_names, is_final=is_final)
        return states

    def read_status(self, message_id, is_final=False):
        send = self.client.send_with_retries if is_final else self.client.send_once
        query = {"wait": "100ms"} if not is_final and random.random() < 0.3 else None
        result = send("GET", f"/v1/messages/{message_id}", query)
        result["body"].pop("sites", None)
        kind = "status" if "outcome" in result["body"] else "failed_read"
        self.history.write_event(kind, id=message_id, has_wait=bool(query), **result)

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
                self.send_change("expire", "POST", f"/v1/messages/{message_id}/expire", id=message_id)

    def run_closure_sender(self, site):
        """Competes with the site's other closure threads. All wake at the same multiples of 0.8 s."""
        while not self.stop_event.wait(0.8 - time.monotonic() % 0.8):
            zone = random.choice(self.get_zones(site))
            message_id = self.publish_message(
                site, "closures", 900, [site], ["robot"], random.choice([2, LONG_RETENTION, LONG_RETENTION]),
                priority="safety", subject=zone, require=f"zone={zone}", allow_empty_require="true",
                if_latest=self.latest_closure_ids.get((site, zone), "none"))
            if message_id:
                self.latest_closure_ids[site, zone] = message_id
                self.closures.append((message_id, zone))
                self.read_clearance(message_id, zone, {"wait": "300ms"})
                if random.random() < 0.1:
                    self.send_change("expire", "POST", f"/v1/messages/{message_id}/expire", id=message_id)

    def run_position_feed(self, site):
        """Moves robots in two steps, and sometimes loses a position or lets the ttl pass."""
        positions = {robot["name"]: robot["zones"] for robot in self.get_robots(site)}
        sequence = self.client.send_with_retries("GET", f"/v1/sites/{site}")["body"]["source_sequence"] + 10

        def send_positions(kind, changes, source_sequence):
            body = {"positions": changes, "source_sequence": source_sequence, "ttl": f"{POSITION_TTL}s"}
            self.send_change(kind, "PUT", f"/v1/sites/{site}/positions", body, site=site, changes=changes)

        while self.wait_for_next_operation(0.2):
            name = random.choice(sorted(positions.keys() - self.removed_names))
            destination = random.choice(self.get_zones(site))
            transit_zones = [] if random.random() < 0.1 else sorted({destination, *positions[name]})
            for zones in (transit_zones, [destination]):
                sequence += 1
                send_positions("positions", {name: zones}, sequence)
                time.sleep(0.1)
            positions[name] = [destination]
            if random.random() < 0.1:
                send_positions("stale_positions", {name: []}, sequence - 1)
            if random.random() < 0.01:
                self.stop_event.wait(POSITION_TTL + 1.5)

    def choose_closure(self):
        return random.choice(self.closures[-4 * len(self.sites):])

    def read_clearance(self, message_id, zone, query=None):
        result = self.client.send_once("GET", f"/v1/messages/{message_id}/clearance", {"zone": zone} | (query or {}))
        kind = "clearance" if "clear" in result["body"] else "failed_read"
        self.history.write_event(kind, id=message_id, zone=zone, **result)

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
                    read_start = start + max(0, data["elapsed_ms"] / 1000 - 1)
                    self.history.write_event("clearance", id=message_id, zone=zone, start=read_start, end=end, body=data)

    def run_status_poller(self):
        while self.wait_for_next_operation(0.04):
            if self.message_ids:
                message_id = random.choice(self.message_ids[-random.choice([3, 20, 200]):])
                self.read_status(message_id)
                self.read_peers(message_id)

    def watch_peers(self, message_id, duration):
        """Records the peer events of one stream. Returns whether the stream reached its end."""
        for start, end, name, data in self.client.read_events(f"/v1/messages/{message_id}/events", None, duration):
            if name == "peers":
                states = dict.fromkeys(data["names"], data.get("reason") or data["state"])
                self.history.write_event("peer_event", id=message_id, start=start, end=end, states=states)
            elif name == "end":
                return True
        return False

    def run_latency_probe(self, site):
        """Publishes to the site's devices and watches the receipts, for promise P5."""
        while self.wait_for_next_operation(0.2):
            message_id = self.publish_message(site, "probe", 900, [site], ["robot", "scanner"], LONG_RETENTION,
                                              priority="safety")
            deadline = time.monotonic() + 3
            while message_id and time.monotonic() < deadline:
                if self.watch_peers(message_id, deadline - time.monotonic()):
                    break
                time.sleep(0.02)

    def run_removals(self, delay):
        if self.stop_event.wait(delay):
            return
        for class_name in ("robot", "scanner"):
            name = random.choice([member["name"] for member in self.members if member["class"] == class_name])
            self.removed_names.add(name)
            self.send_change("remove", "DELETE", f"/v1/members/{name}", name=name)
