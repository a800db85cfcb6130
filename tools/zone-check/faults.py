"""Faults of robots, of gateways and of the whole site. Each ends before its method returns."""

import contextlib
import random
import shutil
import signal
import time

from fleet import POSITION_TTL, SITE, SITE_PATH, STATE_CLASS, wait_until
from transport import send_request

NODE_FAULTS = ["pause_node", "kill_node", "wipe_node", "roll_back_node", "isolate_node", "cut_inbound_links"]
ROBOT_FAULTS = NODE_FAULTS + ["install_foreign_disk"]
SITE_FAULTS = NODE_FAULTS + ["install_foreign_disk", "partition_site", "cut_power", "replace_voter", "clone_robot",
                             "silence_feed", "force_recovery", "roll_back_site"]


@contextlib.contextmanager
def pause_processes(nodes):
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP)
    yield
    for node in nodes:
        node.process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def restart_processes(nodes):
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait()
    yield
    for node in nodes:
        node.start_process()


def back_up_data(nodes):
    with pause_processes(nodes):
        time.sleep(0.05)  # SIGSTOP is asynchronous.
        for node in nodes:
            shutil.rmtree(node.directory / "backup", ignore_errors=True)
            shutil.copytree(node.data_directory, node.directory / "backup")


class FaultInjector:
    """Applies fault_names one at a time, in shuffled rounds, to random members of nodes."""

    def __init__(self, fleet, feeds, nodes, fault_names, seed):
        self.fleet, self.feeds, self.nodes, self.fault_names = fleet, feeds, nodes, fault_names
        self.random, self.queue, self.clone = random.Random(seed), [], None

    def inject_fault(self):
        time.sleep(self.random.uniform(2, 4))
        self.queue = self.queue or self.random.sample(self.fault_names, len(self.fault_names))
        name, node, prefers_leader = self.queue.pop(), self.random.choice(self.nodes), self.random.random() < 0.6
        if node.node_class == "gateway":
            leader = self.wait_for_voters()[0]
            node = leader if prefers_leader else node
        with self.fleet.site_fault_lock if node.node_class == "gateway" else node.fault_lock:
            with self.record_period("fault", name=name, node=node.name):
                getattr(self, name)(node)
            wait_until(lambda: send_request(node.socket, "GET", "/v1/health").body.get("ready"), f"{node.name} to be ready after {name}")

    @contextlib.contextmanager
    def record_period(self, kind, **fields):
        start = time.monotonic()
        try:
            yield fields
        finally:
            self.fleet.recorder.add_event(kind, start=start, **fields)

    @contextlib.contextmanager
    def lock_robots(self):
        robots = list(self.fleet.robots)
        with contextlib.ExitStack() as stack:
            for robot in robots:
                stack.enter_context(robot.fault_lock)
            yield robots

    def wait_for_voters(self):
        """Returns the voters, leader first, once the site reports three that have caught up."""
        def find_voters():
            site = self.fleet.call_api("GET", SITE_PATH).body
            names = [voter["name"] for voter in site.get("voters", []) if voter["reachable"] and not voter["recovering"]]
            voters = [node for node in self.fleet.gateways if node.name in names]
            return site.get("quorum") and len(site["voters"]) == len(voters) == 3 and sorted(voters, key=lambda node: node.name != site["leader"])
        return wait_until(find_voters, "three active voters")

    def sleep_randomly(self):
        time.sleep(self.random.choice([0.2, 1, 2.5, 4, 6]))

    def pause_node(self, node):
        with pause_processes([node]), self.record_period("unreachable", node=node.name):
            self.sleep_randomly()

    def kill_node(self, node):
        with restart_processes([node]), self.record_period("unreachable", node=node.name):
            self.sleep_randomly()

    def wipe_node(self, node):
        with restart_processes([node]):
            node.replace_data()
            self.sleep_randomly()

    def roll_back_node(self, node):
        back_up_data([node])
        self.sleep_randomly()
        with restart_processes([node]):
            node.replace_data(node.directory / "backup")

    def isolate_node(self, node):
        with self.fleet.cut_links([node]), self.record_period("unreachable", node=node.name):
            self.sleep_randomly()

    def cut_inbound_links(self, node):
        with self.fleet.cut_links([node], is_one_way=True), self.record_period("unreachable", node=node.name):
            self.sleep_randomly()

    def install_foreign_disk(self, node):
        donor = self.random.choice([other for other in self.nodes if other is not node and other.binary == self.fleet.binary])
        if node.binary != self.fleet.binary or not donor.fault_lock.acquire(blocking=False):
            return
        with restart_processes([node]):
            back_up_data([donor])
            node.replace_data(donor.directory / "backup")
            donor.fault_lock.release()
            node.start_process()
            with contextlib.suppress(TimeoutError):
                wait_until(node.process.poll, f"{node.name} to refuse the disk", 5)
            self.fleet.recorder.add_event("foreign_disk", node=node.name, exit_code=node.process.poll())
            node.kill_process()
            node.replace_data()

    def partition_site(self, gateway):
        with self.fleet.cut_links([gateway, *self.random.sample(self.fleet.robots, 4)]):
            time.sleep(5)

    def cut_power(self, gateway):
        """Kills every node. One gateway returns with an old disk, and one robot with an empty one."""
        back_up_data([gateway])
        time.sleep(1)
        with self.lock_robots() as robots:
            with restart_processes(self.fleet.gateways + robots):
                gateway.replace_data(gateway.directory / "backup")
                self.random.choice(robots).replace_data()
                self.sleep_randomly()
            time.sleep(1)

    def set_voters(self, voters):
        wait_until(lambda: self.fleet.run_command("sites", "set-voters", SITE, *(node.name for node in voters)), "set-voters")

    def replace_voter(self, _):
        """Wipes the replaced voter and one remaining voter as soon as the change is acknowledged."""
        replaced, remaining = self.random.sample(self.wait_for_voters(), 2)
        self.set_voters([node for node in self.fleet.gateways if node is not replaced])
        with restart_processes([replaced, remaining]):
            replaced.replace_data()
            remaining.replace_data()

    def clone_robot(self, _):
        """Runs a copy of a robot that acknowledges every state, and cuts off the original meanwhile."""
        original = self.random.choice([node for node in self.fleet.robots if node.node_class == STATE_CLASS])
        clone = self.clone = self.clone or self.fleet.add_node("clone", STATE_CLASS, self.fleet.binary)

        def acknowledge_states(duration):
            deadline = time.monotonic() + duration
            while time.monotonic() < deadline:
                state = send_request(clone.socket, "GET", "/v1/zones").body
                send_request(clone.socket, "PUT", "/v1/zones/handled", {"id": state.get("id")})
                time.sleep(0.03)

        with original.fault_lock:
            back_up_data([original])
            clone.replace_data(original.directory / "backup")
            for file_name in ("node.yaml", "credentials.pem"):
                shutil.copy(original.directory / file_name, clone.directory)
            clone.set_listen_port()
            clone.start_process()
            wait_until(lambda: send_request(clone.socket, "GET", "/v1/health").body.get("ready"), "the clone to be ready")
            with self.record_period("clone", node=original.name):
                acknowledge_states(4)
                with self.fleet.cut_links([original]):
                    acknowledge_states(4)
            clone.kill_process()
            time.sleep(7)  # The original counts again after 5 s alone.

    def silence_feed(self, _):
        self.random.choice(self.feeds).silent_until = time.monotonic() + 2 * POSITION_TTL
        time.sleep(2 * POSITION_TTL)

    def force_recovery(self, _):
        """Recovers from a voter that has missed the last 3 s. The two others return later, with or without their disks."""
        lost = self.wait_for_voters()
        survivor = lost.pop(self.random.randrange(2))  # The leader or a follower.
        with self.record_period("history_loss") as loss, contextlib.ExitStack() as outage:
            time.sleep(1)  # The survivor may lag when it is cut off.
            with self.fleet.cut_links([survivor]):
                time.sleep(3)
                loss["outage_start"] = time.monotonic()
                outage.enter_context(restart_processes(lost))
            arguments = ("sites", "recover", SITE, "--accept-data-loss")
            wait_until(lambda: self.fleet.run_command(*arguments, gateways=[survivor]), "a forced recovery")
            for node in lost[:self.random.randint(0, 2)]:
                node.replace_data()
        self.set_voters([survivor, *lost])
        time.sleep(5)

    def roll_back_site(self, _):
        """Restores every gateway from a backup, so that only the robots know of the lost history."""
        with self.record_period("history_loss") as loss:
            back_up_data(self.fleet.gateways)
            time.sleep(4)
            loss["outage_start"] = time.monotonic()
            with restart_processes(self.fleet.gateways):
                for node in self.fleet.gateways:
                    node.replace_data(node.directory / "backup")
        time.sleep(8)
