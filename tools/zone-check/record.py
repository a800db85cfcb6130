"""The record of a run: one JSON line for each request, answer, motor command and fault."""

import json
import threading
import time


class Recorder:
    """Appends events to a file. All times are seconds of the machine's monotonic clock."""

    def __init__(self, path):
        self.file = open(path, "w")
        self.lock = threading.Lock()

    def add_event(self, kind, **fields):
        line = json.dumps({"kind": kind, "time": time.monotonic(), **fields})
        with self.lock:
            print(line, file=self.file, flush=True)


def read_events(path):
    with open(path) as file:
        return sorted(map(json.loads, file), key=lambda event: event["time"])
