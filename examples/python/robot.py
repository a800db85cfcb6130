"""A robot that tracks closed zones. Usage: python3 robot.py SOCKET

It expects payloads such as {"zone": "z01", "closed": true}. With
`socket_decoders: [application/json]` in the node's configuration, a message is
confirmed only after parse_closure has accepted it.

The closed zones are committed with the cursor, so each message changes them
exactly once, whenever the robot loses power. The program exits if the node
stops; run it under a supervisor.
"""

import json
import sys
import threading

from kernwick_device import Device, NodeError, advance_cursor

MAX_STALENESS_MS = 5000


def parse_closure(message):
    """Return the zone and whether it is closed, or raise ValueError."""
    match json.loads(message["payload"]):
        case {"zone": str(zone), "closed": bool(is_closed)}:
            return zone, is_closed
    raise ValueError('expected an object with "zone" (string) and "closed" (boolean)')


def run_decoder(device):
    while True:
        try:
            device.decode_next(parse_closure)
        except NodeError as error:  # The verdict came too late, and the node offers the message again.
            print(error, file=sys.stderr)


def is_current(device):
    """The robot may move only while this holds."""
    health = device.get_health()
    return health["ready"] and health["staleness_ms"] <= MAX_STALENESS_MS


def main():
    device = Device(sys.argv[1])
    threading.Thread(target=run_decoder, args=(device,), daemon=True).start()
    cursor, state = device.get_committed()
    closed_zones = set(json.loads(state or "[]"))
    for entry in device.subscribe(cursor):
        if entry.get("gap"):
            print(f"missed messages of {entry['sender']}: {entry['reason']}", flush=True)
        elif entry.get("content_type", "").startswith("application/json"):
            zone, is_closed = parse_closure(entry)
            closed_zones = closed_zones | {zone} if is_closed else closed_zones - {zone}
            print(f"closed zones: {sorted(closed_zones)}, current: {is_current(device)}", flush=True)
        cursor = advance_cursor(cursor, entry)
        device.commit(cursor, json.dumps(sorted(closed_zones)).encode())


if __name__ == "__main__":
    main()
