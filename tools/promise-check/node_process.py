"""A `kernwick node` process that the recorder enrolls and runs outside the lab's emulator."""

import http.client
import os
import socket
import subprocess
import time

SOCKET_TIMEOUT = 30


class UnixConnection(http.client.HTTPConnection):
    def __init__(self, path, timeout):
        super().__init__("localhost", timeout=timeout)
        self.path = path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(str(self.path))


def get_executable(cluster):
    return next(node["command"][0] for node in cluster["nodes"] if node.get("command"))


def run_fleet_command(cluster, *arguments):
    """Runs a `kernwick` command that needs the fleet directory. Returns its standard output."""
    environment = {"KERNWICK_API": ",".join(node["api"] for node in cluster["nodes"] if node.get("api")),
                   "KERNWICK_TOKEN": cluster["token"], "KERNWICK_CA": cluster.get("tls_ca", "")}
    return subprocess.run([get_executable(cluster), *arguments, "--dir", cluster["fleet_directory"]],
                          env=os.environ | environment, stdout=subprocess.PIPE, text=True, check=True).stdout


class NodeProcess:
    def __init__(self, cluster, name, site, enroll_arguments, configuration_lines=()):
        self.name = name
        self.site = site
        self.executable = get_executable(cluster)
        self.directory = cluster["fleet_directory"] / "nodes" / name
        self.data_directory = self.directory / "data"
        self.socket_path = self.directory / "kernwick.sock"
        self.process = self.start_time = None
        run_fleet_command(cluster, "members", "enroll", name, "--site", site, *enroll_arguments)
        self.write_configuration(configuration_lines)

    def write_configuration(self, configuration_lines):
        """Fixes the port: a new ephemeral one at each start could be that of a lab node which is down at that moment."""
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("", 0))
            port = probe.getsockname()[1]
        path = self.directory / "node.yaml"
        lines = [line for line in path.read_text().splitlines() if not line.startswith("listen:")]
        path.write_text("\n".join([*lines, *configuration_lines, f"listen: 0.0.0.0:{port}", ""]))

    def start_process(self, command_prefix=()):
        self.start_time = time.monotonic()
        command = [*command_prefix, self.executable, "node", "--config", self.directory / "node.yaml"]
        with open(self.directory / "node.log", "ab") as log_file:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)

    def kill_process(self):
        self.process.kill()
        self.process.wait()
