"""Checks orders of events that a real server cannot produce reliably."""

import io
import json
import threading
import unittest
from unittest import mock

from kernwick_client import Client, RejectedError, UnavailableError
from kernwick_client._failover import Call, CallRunner
from kernwick_client._gateways import BusyError, Gateway, GatewayList, NotSentError, Request
from kernwick_client._watch import ClearanceWatch


class InterleavingTest(unittest.TestCase):
    def test_copy_that_connects_after_the_deadline_is_not_sent(self):
        has_ended, connection = threading.Event(), mock.Mock()
        with mock.patch.object(Gateway, "open_connection", lambda *_: has_ended.wait() and connection):
            try:
                self.assertRaises(UnavailableError, Client("127.0.0.1:1", "token", retry_timeout=0.1).close_zone, "s00", "z01", "door")
            finally:
                has_ended.set()
                for thread in set(threading.enumerate()) - {threading.current_thread()}:
                    thread.join()
        connection.putrequest.assert_not_called()

    def test_dot_name_opens_no_connection(self):
        client = Client("127.0.0.1:1", "token")
        with mock.patch.object(Gateway, "open_connection") as open_connection:
            for name in ("", ".", ".."):
                self.assertRaisesRegex(ValueError, f'"{name}" after /v1/sites/s00/zones/ is invalid', client.close_zone, "s00", name, "door")
                self.assertRaisesRegex(ValueError, f'"{name}" after /v1/sites/ is invalid', client.get_clearance, name, "z01")
        open_connection.assert_not_called()

    def test_oversized_key_opens_no_connection(self):
        with mock.patch.object(Gateway, "open_connection") as open_connection:
            self.assertRaises(RejectedError, Client("127.0.0.1:1", "token", retry_timeout=0.1).publish, b"", sender="s00/a", to="site", idempotency_key="k" * 600_000)
        open_connection.assert_not_called()

    def test_ipv6_url_without_a_port_has_the_default_port(self):
        for address, expected in (("https://[2001:db8::10]", ("2001:db8::10", 443)), ("http://[::1]", ("::1", 80))):
            with mock.patch("socket.create_connection", side_effect=OSError) as create_connection:
                self.assertRaises(NotSentError, GatewayList([address], "token", None).gateways[0].open_connection, 1)
            self.assertEqual(create_connection.call_args.args[0], expected)

    def test_refused_connection_does_not_hide_an_overload(self):
        runner = CallRunner(GatewayList(["127.0.0.1:1", "127.0.0.1:2"], "token", None), Call(Request("PUT", "/"), 0.25), deadline=0.0)
        overload = RejectedError(429, "overloaded", "priority", is_final=False)
        runner._record_failure(0, BusyError(overload, 0))
        runner._record_failure(1, NotSentError("refused"))
        self.assertIs(runner._build_error(), overload)

    def test_stopped_clock_ends_the_validity_of_the_previous_event(self):
        event = {"clear": True, "holders": [{"name": "door", "closure_id": "own"}], "valid_for_ms": 1000}
        for elapsed_values, expected in (([0], True), ([0, 5000], False)):
            gateway = mock.Mock()
            gateway.start_exchange.return_value = io.BytesIO(
                "".join(f"event: heartbeat\ndata: {json.dumps({**event, 'elapsed_ms': elapsed})}\n\n" for elapsed in elapsed_values).encode())
            with mock.patch("kernwick_client._watch.read_clock", lambda: 100.0), mock.patch.object(ClearanceWatch, "_follow_streams"):
                watch = ClearanceWatch(GatewayList(["127.0.0.1:1"], "token", None), Request("GET", "/"), "own")
                watch._read_stream(gateway, 0.5)
                self.assertEqual(watch.get_state().is_clear, expected)


unittest.main()
