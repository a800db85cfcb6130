"""Compares status codes and exit codes with the documented ones. Needs an idle cluster on this machine."""

import os
import random
import signal
import socket
import subprocess
import uuid

from api_client import ApiClient

BAD_INPUT = (400, 422)
INVALID_PARAMETERS = {
    "sender": [None, "", "bad", "s00/", "/x", "s00/a/b", "s00/a b", "s00/" + "x" * 300, "s00/é", "s00/a~b", "s00/.."],
    "to": [None, "", " ", "site=", "site in (", "site==s00,,", "site=nowhere", "class=Robots", "zone=z99", "=s00",
           "site=s00;class=robot", "(" * 5000],
    "require": ["class=nothing", "zone in z01", ""],
    "threshold": ["0", "-1", "0%", "101%", "1.5", "most", "100000", "NaN%", "Inf%", "9" * 30, "%", ""],
    "priority": ["high", "0", ""],
    "retention": ["0s", "-1s", "10", "1d", "100000h", "9" * 30 + "s"],
    "min_format": ["0", "3", "v2", "-1", "258"],
    "wait": ["5", "-1s", "25h", "true"],
    "level": ["read"], "if_latest": ["none"], "allow_empty_require": ["maybe"], "subject": ["", "x" * 5000],
    "attribute": ["novalue", "=x"], "treshold": ["all"],
}


class InputChecker:
    def __init__(self, cluster):
        self.cluster = cluster
        self.client = ApiClient(cluster)
        self.query = {"sender": f"s00/input-{uuid.uuid4().hex[:6]}", "to": "site=s00,class=robot"}
        self.results = []

    def compare_code(self, description, code, expected_codes, detail=""):
        self.results.append(code in expected_codes)
        print("ok      " if self.results[-1] else "MISMATCH", f"{description:.110} -> {code} {detail:.200}")

    def check_request(self, expected_codes, method, path, query=None, body=None, headers=None, description=None):
        result = self.client.send_once(method, path, query, body, headers, timeout=60)
        description = description or f"{method} {path} {query or ''} {body or ''} {headers or ''}"
        self.compare_code(description, result["code"], expected_codes,
                          result["body"].get("detail") or result.get("error", ""))
        return result["body"]

    def check_publish(self, expected_codes, payload=b"x", headers=None, **parameters):
        query = {name: value for name, value in (self.query | parameters).items() if value is not None}
        return self.check_request(expected_codes, "POST", "/v1/messages", query, payload, headers,
                                  f"publish {len(payload or '')} bytes {parameters} {headers or ''}")

    def check_command(self, expected_code, *arguments):
        binary = next(node["command"][0] for node in self.cluster["nodes"] if node.get("command"))
        environment = os.environ | {"KERNWICK_API": ",".join(self.client.addresses.values()),
                                    "KERNWICK_TOKEN": self.cluster["token"]}
        process = subprocess.run([binary, *arguments], input="x", env=environment, capture_output=True, text=True,
                                 timeout=60)
        self.compare_code("kernwick " + " ".join(arguments), process.returncode, [expected_code],
                          process.stderr.partition("\n")[0])

    def check_publishes(self):
        for name, values in INVALID_PARAMETERS.items():
            for value in values:
                self.check_publish(BAD_INPUT, **{name: value})
        self.check_publish([404, *BAD_INPUT], sender="nowhere/x")
        self.check_publish([412, *BAD_INPUT], subject="z00", if_latest="garbage")
        self.check_publish([401], headers={"Authorization": "Bearer invalid"})
        self.check_publish([413], payload=None, headers={"Content-Length": str(64 * 2**20 + 1)})
        self.check_publish([200], payload=b"", wait="10s")
        self.check_publish([200], payload=bytes(64 * 2**20), to="name=s00-gateway-0001", wait="40s")
        self.check_publish([200], require="class=nothing", allow_empty_require="true", wait="1s")
        self.check_publish([409], min_format=2, wait="10s")
        key = {"Idempotency-Key": uuid.uuid4().hex}
        self.check_publish([202], headers=key)
        for parameters in ({"payload": b"y"}, {"to": "site=s01"}, {"priority": "safety"}, {"threshold": "1"},
                           {"subject": "z00"}, {"retention": "2h"}):
            self.check_publish([422], headers=key, **parameters)
        self.check_publish([200], headers=key, wait="10s")

    def check_other_requests(self):
        message_id = self.check_publish([200], subject="z00", wait="10s")["id"]
        path = f"/v1/messages/{message_id}"
        for suffix in ("?x=1", "?wait=1s&wait=2s", "?wait=%zz", "/peers?state=lost", "/peers?limit=0", "/peers?limit=10001",
                       "/peers?after=garbage", "/events?format=x", "/clearance", "/clearance/events"):
            self.check_request(BAD_INPUT, "GET", path + suffix)
        for target in ("/v1/messages?outcome=done", "/v1/messages?after=garbage", "/v1/members?selector=a%20in"):
            self.check_request(BAD_INPUT, "GET", target)
        for target in (path + "000", "/v1/messages/garbage", "/v1/members/nobody", "/v1/sites/nowhere"):
            self.check_request([404], "GET", target)
        for suffix in ("/clearance?zone=z99", "/clearance/events?zone=z99"):
            self.check_request([422], "GET", path + suffix)
        self.check_request([409], "GET", path + "/clearance?zone=z00")  # Its priority is not `safety`.
        closure_id = self.check_publish([200], subject="z00", priority="safety", wait="10s")["id"]
        self.check_request([200], "GET", f"/v1/messages/{closure_id}/clearance?zone=z00&wait=10s")
        self.check_request([409], "GET", f"/v1/messages/{closure_id}/clearance?zone=z01")
        robot = "s00-robot-0000"
        self.check_request([428], "PUT", "/v1/sites/s00/positions", body={"positions": {robot: ["z00"]}})
        ticket = {"as_of": self.check_request([200], "PUT", "/v1/sites/s00/positions", body={"positions": {}})["ledger_time"]}
        for body in (b"", b"{", b"[]", b"[" * 100_000, {"position": {}}, {"positions": {robot: "z00"}},
                     {"positions": {robot: ["z99"]}, **ticket}, {"positions": {}, "ttl": "-1s"}, {"positions": {}, "ttl": 10},
                     {"positions": {}, "source_sequence": 1}, {"positions": {}, "ttl": "2m"}, {"positions": {robot: ["z00"]}, "as_of": "x"}):
            self.check_request(BAD_INPUT, "PUT", "/v1/sites/s00/positions", body=body)
        for name in ("nobody", "s01-robot-0000"):
            self.check_request([404, 422], "PUT", "/v1/sites/s00/positions", body={"positions": {name: ["z00"]}, **ticket})
        for labels in ({"class": "scanner"}, {"zone": "z01"}, {"a b": "c"}, {"team": 1}):
            self.check_request(BAD_INPUT, "PATCH", f"/v1/members/{robot}", body={"labels": labels})
        self.check_request(BAD_INPUT, "PUT", f"/v1/members/{robot}/immobilization", body={"duration": "25h", "reason": "x"},
                           headers={"Kernwick-Ticket": ticket["as_of"]})
        self.check_request([404], "DELETE", "/v1/members/nobody")

    def check_commands(self):
        publish = ["publish", "-", "--sender", self.query["sender"], "--to", self.query["to"]]
        self.check_command(0, *publish)
        self.check_command(4, *publish, "--min-format", "2")
        self.check_command(1, *publish, "--token", "invalid")
        self.check_command(1, "publish", "/nonexistent", *publish[2:])
        self.check_command(1, "status", "garbage")
        for arguments in (publish[:4], [*publish, "--unknown"], [*publish, "--wait", "5"], ["status"], ["unknown"],
                          ["clearance", "id"], ["members", "unknown"], ["lab", "unknown"]):
            self.check_command(2, *arguments)
        robot = next(node for node in self.cluster["nodes"] if node["site"] == "s00" and node["class"] == "robot")
        os.kill(robot["pid"], signal.SIGSTOP)
        try:
            self.check_command(3, *publish, "--wait", "1s")
            message_id = self.check_publish([409], subject=robot["zone"], priority="safety", wait="1s")["id"]
            self.check_command(3, "status", message_id)
            self.check_command(3, "clearance", message_id, "--zone", robot["zone"])
        finally:
            os.kill(robot["pid"], signal.SIGCONT)
        self.check_command(0, "clearance", message_id, "--zone", robot["zone"], "--wait", "10s")
        self.check_command(1, "clearance", message_id, "--zone", "z99")
        self.check_command(0, "messages", "expire", message_id)
        self.check_command(4, "clearance", message_id, "--zone", robot["zone"])

    def check_malformed_datagrams(self):
        """Sends random datagrams to this cluster's own nodes, which must all confirm a message afterwards."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
            for first_byte in range(256):
                for node in self.cluster["nodes"]:
                    host, _, port = node["udp"].rpartition(":")
                    size = random.choice([0, 1, 15, 16, 17, 40, 200, 1200, 1472, 9000])
                    udp_socket.sendto((bytes([first_byte]) + random.randbytes(size))[:size], (host, int(port)))
        self.check_publish([200], to="site", wait="10s")


def check_bad_input(cluster):
    checker = InputChecker(cluster)
    checker.check_publishes()
    checker.check_other_requests()
    checker.check_commands()
    checker.check_malformed_datagrams()
    print(f"cases={len(checker.results)} mismatches={checker.results.count(False)}")
    return all(checker.results)
