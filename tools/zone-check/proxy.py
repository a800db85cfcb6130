"""A UDP proxy that carries all traffic between nodes, loses some of it, and cuts links."""

import multiprocessing
import random
import selectors
import socket

SLOT_COUNT = 24
LOSS_PROBABILITY = 0.01


def bind_udp_socket(port=0):
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    udp.bind(("127.0.0.1", port))
    return udp


def find_free_ports(count):
    """Returns ports below the ephemeral range, so that no client takes one while its node is down."""
    ports = set()
    while len(ports) < count:
        port = random.SystemRandom().randrange(12000, 20000)
        try:
            with bind_udp_socket(port), socket.create_server(("127.0.0.1", port)):
                ports.add(port)
        except OSError:
            continue
    return list(ports)


class Proxy:
    """The node in slot i listens on private_ports[i], and its peers see it at public_ports[i]."""

    def __init__(self):
        self.sockets = [bind_udp_socket() for _ in range(SLOT_COUNT)]
        self.public_ports = [udp.getsockname()[1] for udp in self.sockets]
        self.private_ports = find_free_ports(SLOT_COUNT)
        self.cut_counts = multiprocessing.Array("i", SLOT_COUNT * SLOT_COUNT)
        self.process = multiprocessing.get_context("fork").Process(target=self.forward_datagrams, daemon=True)
        self.process.start()

    def add_cuts(self, slot_pairs, increment):
        """Cuts each directed (source, destination) link for increment 1, and restores it for -1."""
        with self.cut_counts.get_lock():
            for source, destination in slot_pairs:
                self.cut_counts[source * SLOT_COUNT + destination] += increment

    def forward_datagrams(self):
        selector, cut_counts = selectors.DefaultSelector(), self.cut_counts.get_obj()
        slots = {port: slot for slot, port in enumerate(self.private_ports)}
        for slot, udp in enumerate(self.sockets):
            selector.register(udp, selectors.EVENT_READ, slot)
        while True:
            for key, _ in selector.select():
                datagram, (_, port) = key.fileobj.recvfrom(65536)
                source = slots.get(port)
                if source is None or cut_counts[source * SLOT_COUNT + key.data] or random.random() < LOSS_PROBABILITY:
                    continue
                self.sockets[source].sendto(datagram, ("127.0.0.1", self.private_ports[key.data]))
