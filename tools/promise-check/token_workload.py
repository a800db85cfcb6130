"""Sends requests with scoped tokens, and revokes tokens. A permitted request changes nothing but its own senders."""

import hashlib
import json
import random
import time
import uuid

from api_client import RETRYABLE_CODES, ApiClient
from node_process import run_fleet_command

OPERATIONS = ["publish", "publish_as_other_sender", "publish_from_other_site", "publish_to_other_site", "publish_to_every_site",
              "read_message", "read_other_sender", "read_other_site", "expire_message", "expire_other_sender",
              "read_member", "read_member_of_other_site", "move", "move_in_other_site", "immobilize", "read_rosters"]
REVOCATION_INTERVAL = 15
RESTART_POLL_INTERVAL = 0.002


class TokenWorkload:
    def __init__(self, workloads):
        self.workloads = workloads
        self.client = workloads.client
        self.site, self.other_site = workloads.sites[-1], workloads.sites[-2]
        self.sender, self.other_sender = f"{self.site}/scoped", f"{self.site}/unscoped"
        self.other_site_sender = f"{self.other_site}/unscoped"
        scopes = {"reader": ["--action", "read"],
                  "site-reader": ["--action", "read", "--site", self.site],
                  "publisher": ["--action", "publish", "--site", self.site, "--sender", self.sender],
                  "site-publisher": ["--action", "publish", "--site", self.site],
                  "locator": ["--action", "position", "--site", self.site]}
        self.tokens = {name: self.create_token(name, arguments)["token"] for name, arguments in scopes.items()}
        self.revoked_tokens = []
        self.message_ids = {}

    def create_token(self, name, arguments):
        return json.loads(run_fleet_command(self.client.cluster, "tokens", "create", name, "--json", *arguments))

    def get_scanner_name(self, site):
        return min(member["name"] for member in self.workloads.members
                   if member["site"] == site and member["class"] == "scanner" and member["name"] not in self.workloads.removed_names)

    def build_publish(self, sender, selector):
        return "POST", "/v1/messages", {"sender": sender, "to": selector + "class=scanner"}, uuid.uuid4().hex.encode()

    def build_request(self, operation):
        """Returns the method, path, query and body."""
        own_id, other_id = self.message_ids[self.sender], self.message_ids[self.other_sender]
        empty_report = {"positions": {}}
        return {
            "publish": self.build_publish(self.sender, f"site={self.site},"),
            "publish_as_other_sender": self.build_publish(self.other_sender, f"site={self.site},"),
            "publish_from_other_site": self.build_publish(self.other_site_sender, f"site={self.site},"),
            "publish_to_other_site": self.build_publish(self.sender, f"site in ({self.site},{self.other_site}),"),
            "publish_to_every_site": self.build_publish(self.sender, ""),
            "read_message": ("GET", f"/v1/messages/{own_id}", None, None),
            "read_other_sender": ("GET", f"/v1/messages/{other_id}/peers", None, None),
            "read_other_site": ("GET", f"/v1/messages/{self.message_ids[self.other_site_sender]}", None, None),
            "expire_message": ("POST", f"/v1/messages/{own_id}/expire", None, None),
            "expire_other_sender": ("POST", f"/v1/messages/{other_id}/expire", None, None),
            "read_member": ("GET", f"/v1/members/{self.get_scanner_name(self.site)}", None, None),
            "read_member_of_other_site": ("GET", f"/v1/members/{self.get_scanner_name(self.other_site)}", None, None),
            "move": ("PUT", f"/v1/sites/{self.site}/positions", None, empty_report),
            "move_in_other_site": ("PUT", f"/v1/sites/{self.other_site}/positions", None, empty_report),
            "immobilize": ("PUT", f"/v1/members/{self.site}-gated/immobilization", None, {"duration": "0s"}),
            "read_rosters": ("GET", "/v1/rosters", None, None),
        }[operation]

    def run_requests(self):
        """Sends every operation with every token, in a random order, and repeats that."""
        for sender in (self.sender, self.other_sender, self.other_site_sender):
            self.message_ids[sender] = self.client.send_with_retries(*self.build_publish(sender, f"site={self.site},"))["body"]["id"]
        cases = [(name, operation) for name in self.tokens for operation in OPERATIONS]
        revocation_time = time.monotonic() + 3
        self.workloads.stop_event.wait(2)
        while True:
            for token_name, operation in random.sample(cases, len(cases)):
                if not self.workloads.wait_for_next_operation(0.05):
                    return
                self.send_request(token_name, operation)
                if time.monotonic() > revocation_time:
                    revocation_time = time.monotonic() + REVOCATION_INTERVAL
                    self.revoke_new_token()

    def send_request(self, token_name, operation):
        method, path, query, body = self.build_request(operation)
        result = self.client.send_with_retries(method, path, query, body, build_authorization(self.tokens[token_name]))
        digest = {"sha256": hashlib.sha256(body).hexdigest()} if isinstance(body, bytes) else {}
        self.workloads.history.write_event("token_request", token_name=token_name, operation=operation, **digest,
                                           **result | {"body": result["body"].get("detail")})

    def revoke_new_token(self):
        token = self.create_token("revoked", ["--action", "read"])
        self.workloads.send_change("revoke", "DELETE", f"/v1/tokens/{token['id']}")
        self.revoked_tokens.append(token)

    def send_revoked_token(self, client, gateway, token, is_after_restart=False):
        """Returns whether the gateway gave a definite answer."""
        result = client.send_once("GET", f"/v1/sites/{self.site}", headers=build_authorization(token["token"]), gateway=gateway)
        if result["code"] in RETRYABLE_CODES:
            return False
        self.workloads.history.write_event("revoked_token_request", token_id=token["id"], is_after_restart=is_after_restart,
                                           **result | {"body": None})
        return True

    def run_restart_probe(self, gateways):
        """Makes a token that was revoked long ago the first request to a gateway that restarts, perhaps on an old disk."""
        client, stop_event = ApiClient(self.client.cluster), self.workloads.stop_event
        while not stop_event.wait(0.1):
            for node in gateways:
                if len(self.revoked_tokens) > 1 and not node.is_running():
                    while (not self.send_revoked_token(client, node.name, self.revoked_tokens[-2], is_after_restart=True)
                           and not stop_event.wait(RESTART_POLL_INTERVAL)):
                        pass

    def send_revoked_tokens(self):
        """Is called after the final reads, when every revocation has had time to spread."""
        for gateway in self.client.addresses:
            for token in self.revoked_tokens:
                if not self.send_revoked_token(self.client, gateway, token):
                    break


def build_authorization(token):
    return {"Authorization": f"Bearer {token}"}
