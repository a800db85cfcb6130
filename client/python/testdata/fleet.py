"""Runs the README's examples and bad input against a fleet. Its argument is the README."""

import re
import sys
import time
from unittest import mock

from kernwick_client import Client, Closure, RejectedError

examples = {}
for code in re.findall(r"```python\n(.*?)```", open(sys.argv[1]).read(), re.DOTALL):
    exec(code.replace('"rotterdam', '"s00').replace('"storage"', '"z01"').replace("wait=5", "wait=60"), examples)


def expect_rejection(status, call):
    try:
        call()
    except RejectedError as error:
        assert error.status == status, error
    else:
        raise AssertionError(f"expected status {status}")


def check_example_with_a_silent_site():
    """The message is pending, although no listed peer is."""
    silent = mock.Mock()
    silent.get_status.return_value = mock.Mock(outcome="pending", unresolved_sites=(), unverified_sites=("s01",))
    silent.list_peers.return_value = []
    try:
        examples["send_order"](silent, 2, b"{}")
    except RuntimeError as error:
        assert "s01" in str(error), error
    else:
        raise AssertionError("send_order has returned for a pending message")


class Lock:
    def __init__(self):
        self.durations = []

    def unlock_for(self, seconds):
        self.durations.append(seconds)

    def staff_have_left(self):
        return sum(seconds > 0 for seconds in self.durations) >= 3


class Tracker:
    def read_zones_by_robot(self):
        return {"s00-robot-0000": ["z01"], "s00-robot-0001": ("z01", "z02"), "s00-robot-0002": ["z02"]}


with Client.from_environment() as client:
    lock = Lock()
    examples["admit_staff"](client, lock)
    assert 0 < max(lock.durations) <= 1, lock.durations
    assert client.get_clearance("s00", "z01").cause == "open"

    replaced = client.close_zone("s00", "z01", "door", reason="a & b = ü?")
    with client.watch_clearance(replaced) as watch:
        state = watch.wait_until_clear(60)
        assert state.clearance.was_clear and state.clearance.holders[0].reason == "a & b = ü?", state
        closure = client.close_zone("s00", "z01", "door")
        while watch.wait_for_change(watch.get_state(), 1).cause != "released":
            pass
    time.sleep(state.remaining_seconds + 0.01)
    assert not state.is_clear
    expect_rejection(412, lambda: client.release_zone(replaced))
    client.release_zone(closure)
    with client.watch_clearance(Closure("s00", "nowhere", "door", "id")) as watch:
        expect_rejection(422, lambda: watch.wait_until_clear(60))

    assert examples["send_order"](client, 1, b"{}") is None
    check_example_with_a_silent_site()
    first = client.publish(bytes(500_000), sender="s00/maps", to="zone in (z01, z02),site=s00", threshold="95%", retention=60, idempotency_key="ü")
    again = client.publish(bytearray(500_000), sender="s00/maps", to="zone in (z01, z02),site=s00", threshold="95%", retention=60, idempotency_key="ü")
    assert first.id == again.id and client.get_status(first.id, wait=60).required.delivered == 3
    assert [peer.state for peer in client.list_peers(first.id, state="delivered")] == ["delivered"] * 3
    assert client.get_status(first.id, level="applied", wait=0.7).outcome == "pending"
    expect_rejection(422, lambda: client.publish(b"other", sender="s00/maps", to="site", idempotency_key="ü"))
    expect_rejection(413, lambda: client.publish(bytes(8 << 20), sender="s00/maps", to="site"))
    expect_rejection(422, lambda: client.publish(b"", sender="s00/maps", to="site=nowhere"))
    expect_rejection(413, lambda: client.release_zone(type(closure)("s00", "z01", "door", "x" * 9000)))
    expect_rejection(413, lambda: client.close_zone("s00", "z01", "door", payload=b"x", content_type="x" * 9000))

    assert examples["report_positions"](client, Tracker()) == []
    expect_rejection(422, lambda: client.measure_positions("s00", lambda: {"s00-robot-0000": ["nowhere"]}))
print("passed")
