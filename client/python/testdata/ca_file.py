"""Checks that a new connection verifies with the current content of ca_file. The arguments are two files with one CA each."""

import pathlib
import sys
from unittest import mock

from kernwick_client._gateways import GatewayList

ca_path, successor_path = map(pathlib.Path, sys.argv[1:])
gateway = GatewayList(["https://127.0.0.1:1"], "token", str(ca_path)).gateways[0]


def count_authorities() -> int:
    with mock.patch("http.client.HTTPSConnection") as connection_class:
        gateway.open_connection(1)
    return len(connection_class.call_args.kwargs["context"].get_ca_certs())


assert count_authorities() == 1
ca_path.write_bytes(ca_path.read_bytes() + successor_path.read_bytes())
assert count_authorities() == 2, "the added authority is missing"
ca_path.write_bytes(b"")
assert count_authorities() == 2, "an unusable file has replaced the authorities"
