"""Runs one method of a Client for each JSON line of the standard input, and prints one line with its outcome."""

import json
import sys

from kernwick_client import Client, Closure, OutcomeUnknownError, RejectedError, UnavailableError

client = Client(sys.argv[1], "token", retry_timeout=float(sys.argv[2]))


def run_command(name, argument):
    closure = Closure("s00", "z01", "door", argument)
    if name == "publish":
        client.publish(b"payload", sender="s00/orders", to="class=robot", idempotency_key=argument)
    elif name == "close":
        client.close_zone("s00", "z01", "door")
    elif name == "release":
        client.release_zone(closure)
    elif name == "watch":
        with client.watch_clearance(closure) as watch:
            for state in watch:
                if state.is_clear:
                    return "clear"
    return "done"


for line in sys.stdin:
    try:
        print(run_command(*json.loads(line)), flush=True)
    except RejectedError:
        print("rejected", flush=True)
    except UnavailableError:
        print("unavailable", flush=True)
    except OutcomeUnknownError:
        print("unknown", flush=True)
