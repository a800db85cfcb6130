"""A TCP proxy between a client and the gateways that can drop or delay data."""

import queue
import socket
import threading
import time

from harness import allocate_port


class TcpProxy:
    """drops_requests and drops_responses discard the bytes of that direction. delay applies to each direction, in seconds."""

    def __init__(self, gateways, delay=0):
        self.drops_requests, self.drops_responses, self.delay, self.urls = False, False, delay, []
        for gateway in gateways:
            listener = socket.create_server(("127.0.0.1", allocate_port()))
            self.urls.append("http://%s:%d" % listener.getsockname())
            threading.Thread(target=self.accept_connections, args=(listener, gateway), daemon=True).start()

    def accept_connections(self, listener, gateway):
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", gateway.port))
            for source, destination in ((client, server), (server, client)):
                chunks = queue.SimpleQueue()
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.read_chunks, args=(source, chunks, source is client), daemon=True).start()
                threading.Thread(target=self.write_chunks, args=(destination, chunks), daemon=True).start()

    def read_chunks(self, source, chunks, is_request):
        try:
            while chunk := source.recv(65536):
                if not (self.drops_requests if is_request else self.drops_responses):
                    chunks.put((time.monotonic() + self.delay, chunk))
        except OSError:
            pass
        chunks.put(None)

    def write_chunks(self, destination, chunks):
        try:
            for due_at, chunk in iter(chunks.get, None):
                time.sleep(max(due_at - time.monotonic(), 0))
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
