"""The two file formats: the history of a run, and the summary of one machine's application logs."""

import json
import lzma
import threading


class HistoryWriter:
    """Appends events from any thread to an xz file of JSON lines."""

    def __init__(self, path):
        self.file = lzma.open(path, "wt", preset=1)
        self.lock = threading.Lock()

    def write_event(self, kind, **fields):
        line = json.dumps({"kind": kind} | fields, separators=(",", ":")) + "\n"
        with self.lock:
            self.file.write(line)

    def close(self):
        self.file.close()


def read_history(path):
    with lzma.open(path, "rt") as file:
        return [json.loads(line) for line in file]


def write_summary(cluster, path):
    """Stores each distinct log line once, and each local node's log as indexes. Returns the node count."""
    line_indexes = {}
    logs = {}
    for node in cluster["nodes"]:
        if node.get("application_log"):
            with open(node["application_log"]) as file:
                lines = [line for line in file if line.endswith("\n")]
            logs[node["name"]] = [line_indexes.setdefault(line, len(line_indexes)) for line in lines]
    with lzma.open(path, "wt", preset=1) as file:
        json.dump({"entries": [json.loads(line) for line in line_indexes], "logs": logs}, file)
    return len(logs)


def read_summaries(paths):
    """Returns the application log entries by node name."""
    logs = {}
    for path in paths:
        with lzma.open(path, "rt") as file:
            summary = json.load(file)
        for name, indexes in summary["logs"].items():
            logs[name] = [summary["entries"][index] for index in indexes]
    return logs
