"""Accepts only JSON, and prints each entry with a count that it commits as its state. Usage: application.py SOCKET"""

import json
import sys
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from kernwick_device import Device, advance_cursor

device = Device(sys.argv[1], timeout_seconds=60)


def run_decoder():
    while True:
        device.decode_next(lambda message: json.loads(message["payload"]))


threading.Thread(target=run_decoder, daemon=True).start()
cursor, state = device.get_committed()
for entry_count, entry in enumerate(device.subscribe(cursor), int(state or 0) + 1):
    print(entry_count, entry.get("reason", entry["payload"].decode()), flush=True)
    cursor = advance_cursor(cursor, entry)
    device.commit(cursor, str(entry_count).encode())
    device.commit(cursor)
