"""A robot whose class has zone_state. Usage: python3 robot.py SOCKET ZONE

Its output stands for the commands to the motor controller: "stop: REASON", or
"move until T" with T in milliseconds of CLOCK_BOOTTIME. The controller must stop
by itself at T, because this process can hang.
"""

import contextlib
import sys
import threading
import time

from kernwick_device import NODE_ERRORS, Device, skip_entry

RENEWAL_INTERVAL_SECONDS = 0.1


def skip_entries(device):
    """Free the other messages without reporting them as applied. An application that acts on them calls advance_cursor.

    A gap cannot hide a closure, because each zone state is complete.
    """
    while True:
        with contextlib.suppress(*NODE_ERRORS):
            for entry in device.subscribe():
                device.commit(skip_entry("", entry))
        time.sleep(RENEWAL_INTERVAL_SECONDS)


def choose_command(zones, zone):
    if zone in zones["closed"]:
        return f"stop: zone {zone} is closed"
    if not zones["current"]:
        return f"stop: not current: {zones.get('problem')}"
    return f"move until {zones['valid_until_ms']}"


def control_motors(device, zone):
    threading.Thread(target=skip_entries, args=(device,), daemon=True).start()
    zones = None
    while True:
        try:
            zones = device.get_zones(zones, RENEWAL_INTERVAL_SECONDS)
            print(choose_command(zones, zone), flush=True)
            # This is reported as applied, so the motors get their command first.
            # A robot that stands still also obeys a state that is not current.
            if "id" in zones:
                device.acknowledge_zones(zones)
        except NODE_ERRORS as error:
            print(f"stop: the node does not answer: {error}", flush=True)
            time.sleep(RENEWAL_INTERVAL_SECONDS)


if __name__ == "__main__":
    control_motors(Device(sys.argv[1]), sys.argv[2])
