#!/usr/bin/env python3
"""PROCEDURES-10: voters that return after a forced recovery keep other audit events at the positions of the recovered ones.

--control empties their data directories first.
"""

import select
import socket
import threading
import time

from harness import IS_CONTROL, HarnessError, log_step, run_test, wait_until


class DatagramProxy:
    """Forwards each advertised port to its gateway's listening port, unless is_dropping is set."""

    def __init__(self, port_pairs):
        self.is_dropping, self.targets, self.upstreams, self.origins = False, {}, {}, {}
        for advertised_port, listening_port in port_pairs:
            self.targets[self.open_socket(advertised_port)] = ("127.0.0.1", listening_port)
        threading.Thread(target=self.forward_datagrams, daemon=True).start()

    def open_socket(self, port):
        opened = socket.socket(type=socket.SOCK_DGRAM)
        opened.bind(("127.0.0.1", port))
        return opened

    def forward_datagrams(self):
        while True:
            for readable in select.select([*self.targets, *self.origins], [], [])[0]:
                data, source = readable.recvfrom(65536)
                if self.is_dropping:
                    continue
                if readable in self.origins:
                    listener, origin = self.origins[readable]
                    listener.sendto(data, origin)
                    continue
                if (readable, source) not in self.upstreams:
                    upstream = self.upstreams[readable, source] = self.open_socket(0)
                    self.origins[upstream] = readable, source
                self.upstreams[readable, source].sendto(data, self.targets[readable])


def check_recovered_events(fleet):
    gateways = ["g0", "g1", "g2"]
    site = fleet.describe_site("a", gateways, ["r0"])
    for gateway in site["gateways"]:
        gateway["listen"], gateway["address"] = gateway["address"], fleet.allocate_address("proxy-" + gateway["name"])
    proxy = DatagramProxy([(fleet.ports["proxy-" + name], fleet.ports[name]) for name in gateways])
    fleet.create_fleet([site])
    fleet.start_nodes(*gateways)
    fleet.wait_for_voters("a")
    time.sleep(4)
    survivor = fleet.get_site("a")["leader"]
    others = [name for name in gateways if name != survivor]

    # The leader appends a publish that no follower receives, and stops. Its successor commits other events.
    proxy.is_dropping = True
    headers = {"Idempotency-Key": "recovered"}
    fleet.call_api("POST", "/v1/messages", b"close", gateway=survivor, headers=headers, timeout=0.5, sender="a/recovered", to="class=robot", priority="safety")
    fleet.kill_node(survivor)
    time.sleep(0.2)
    proxy.is_dropping = False
    wait_until(lambda: fleet.publish_message("a/lost", "class=robot", gateway=others[0])[0] == 202, "a publish through the new leader")
    time.sleep(6)  # A voter writes its audit events every 5 s.
    for name in others:
        fleet.kill_node(name)
    fleet.start_nodes(survivor)
    time.sleep(6)
    fleet.check_command("sites", "recover", "a", "--accept-data-loss")
    fleet.start_nodes("r0")
    status, message = fleet.call_api("POST", "/v1/messages", b"close", headers=headers, sender="a/recovered", to="class=robot", priority="safety", wait="20s")
    earlier_messages = [event["message"] for event in fleet.export_audit("--kind", "publish")[1]]
    if status != 200 or not message.get("replayed") or message["id"] not in earlier_messages:
        raise HarnessError(f"the recovery did not commit the publish: {status} {message} {earlier_messages}")

    for name in others if IS_CONTROL else []:
        fleet.wipe_node(name)
    fleet.start_nodes(*others)
    fleet.wait_for_nodes(*others)
    fleet.check_command("sites", "set-voters", "a", *gateways)
    fleet.wait_for_voters("a")
    exit_code, events = fleet.export_audit("--kind", "publish")
    later_messages = [event.get("message") for event in events]
    log_step("publish events before set-voters:", earlier_messages, "and after it:", later_messages)
    is_missing = message["id"] not in later_messages
    return is_missing and exit_code == 0, f"the export exited with {exit_code}; the publish of the complete message is missing: {is_missing}"


run_test(check_recovered_events)
