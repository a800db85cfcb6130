"""Faults of robots, of gateways and of the whole site. Each ends before its method returns."""

import contextlib
import os
import random
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from fleet import POSITION_TTL, RESUME_WAIT, SECOND_SITE, SITE, SITE_PATH, STATE_CLASS, ZONES, Node, wait_until
from transport import send_request

NODE_FAULTS = ["pause_node", "kill_node", "wipe_node", "roll_back_node", "isolate_node", "cut_inbound_links"]
ROBOT_FAULTS = NODE_FAULTS + ["install_foreign_disk"]
SITE_FAULTS = NODE_FAULTS + ["install_foreign_disk", "partition_site", "cut_power", "cut_power_with_old_disk",
                             "replace_voter", "clone_robot", "clone_isolated_robot", "silence_feed", "force_recovery", "roll_back_site",
                             "roll_back_volumes", "clone_during_recovery"]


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


def link_or_copy_file(source: str, destination: str) -> None:
    """Keeps the inode of a provenance file, as a volume snapshot does. A voter recognises a copy by that file's birth time."""
    (os.link if source.endswith("~provenance") else shutil.copy2)(source, destination)


def back_up_data(nodes, copy_file=shutil.copy2):
    with pause_processes(nodes):
        time.sleep(0.05)  # SIGSTOP is asynchronous.
        for node in nodes:
            shutil.rmtree(node.directory / "backup", ignore_errors=True)
            shutil.copytree(node.data_directory, node.directory / "backup", copy_function=copy_file)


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
            if node.node_class == "gateway" and self.fleet.has_second_site:
                self.recover_second_site()
            # No robot is ready in a hold, and its faults go on.
            wait_until(lambda: self.fleet.is_held() or send_request(node.socket, "GET", "/v1/health").body.get("ready"),
                       f"{node.name} to be ready after {name}")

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

    def recover_site(self, gateways: list[Node] | None = None) -> None:
        """Runs `sites recover`, with or without the fleet directory."""
        directory = self.random.choice([(), ("--dir", str(self.fleet.directory))])
        with self.record_period("recovery"):
            wait_until(lambda: self.fleet.run_command("sites", "recover", SITE, "--accept-data-loss", *directory, gateways=gateways), "a recovery")

    def recover_second_site(self) -> None:
        """Recovers the second site if it has had no quorum for 10 s. It shares voters with the first, and has no robots to resume."""
        def has_quorum() -> bool:
            site = self.fleet.call_api("GET", f"/v1/sites/{SECOND_SITE}").body
            return bool(site.get("quorum")) and site["phase"] != "halted"

        try:
            wait_until(has_quorum, f"a quorum of {SECOND_SITE}", 10)
        except TimeoutError:
            wait_until(lambda: has_quorum() or self.fleet.run_command("sites", "recover", SECOND_SITE, "--accept-data-loss"),
                       f"a recovery of {SECOND_SITE}")

    def resume_site(self) -> None:
        """Leaves the site held for 5 s, and runs `sites resume`."""
        with self.fleet.exclude_hold():
            time.sleep(5)
            with self.record_period("resumption"):
                wait_until(lambda: self.fleet.run_command("sites", "resume", SITE, "--yes"), "`sites resume`")

    @contextlib.contextmanager
    def lose_history(self) -> Iterator[dict[str, Any]]:
        self.fleet.is_losing_history = True
        with self.record_period("history_loss") as loss:
            yield loss
        self.fleet.loss_count += 1
        self.fleet.is_losing_history = False

    def cut_power(self, _: Node) -> None:
        """Kills every node. All return with their disks, and nobody runs a command."""
        def read_clearance() -> bool:
            answer = self.fleet.call_api("GET", f"{SITE_PATH}/zones/{ZONES[-1]}/clearance")
            self.fleet.recorder.add_event("clearance", zone=ZONES[-1], level="delivered", **answer._asdict())
            return answer.status == 200

        with self.lock_robots() as robots:
            with restart_processes(self.fleet.gateways + robots):
                self.sleep_randomly()
            with self.record_period("cold_start", load=os.getloadavg()[0]):
                wait_until(read_clearance, "a clear zone after a power cut")

    def cut_power_with_old_disk(self, gateway: Node) -> None:
        """Kills every node. One gateway returns with an old or empty disk, and one robot with an empty one. That loses nothing."""
        is_voter = gateway in self.wait_for_voters()
        back_up_data([gateway])
        time.sleep(1)
        with self.lock_robots() as robots:
            with restart_processes(self.fleet.gateways + robots):
                gateway.replace_data(self.random.choice([gateway.directory / "backup", None]))
                self.random.choice(robots).replace_data()
                self.sleep_randomly()
            time.sleep(1)
        if is_voter:
            self.recover_site()
            self.resume_site()

    def set_voters(self, voters):
        wait_until(lambda: self.fleet.run_command("sites", "set-voters", SITE, *(node.name for node in voters)), "set-voters")

    def replace_voter(self, _):
        """Wipes the replaced voter and one remaining voter as soon as the change is acknowledged."""
        replaced, remaining = self.random.sample(self.wait_for_voters(), 2)
        self.set_voters([node for node in self.fleet.gateways if node is not replaced])
        with restart_processes([replaced, remaining]):
            replaced.replace_data()
            remaining.replace_data()

    @contextlib.contextmanager
    def prepare_clone(self) -> Iterator[Node]:
        """Copies a robot to self.clone, and yields the original. Afterwards it stops the copy, and confirms the original 7 s later."""
        original = self.random.choice([node for node in self.fleet.robots if node.node_class == STATE_CLASS])
        clone = self.clone = self.clone or self.fleet.add_node("clone", STATE_CLASS, self.fleet.binary)
        with original.fault_lock:
            back_up_data([original])
            clone.replace_data(original.directory / "backup")
            for file_name in ("node.yaml", "credentials.pem"):
                shutil.copy(original.directory / file_name, clone.directory)
            clone.set_listen_port()
            yield original
            wait_until(lambda: self.fleet.run_command("members", "confirm", original.name), f"the confirmation of {original.name}")
            wait_until(lambda: send_request(original.socket, "GET", "/v1/zones").body.get("current"), f"{original.name} to be current")

    def start_clone(self) -> None:
        self.clone.start_process()
        wait_until(lambda: send_request(self.clone.socket, "GET", "/v1/health").body.get("relay"), "the clone to connect")

    def acknowledge_states(self, original: Node, duration: float) -> None:
        """Acts as the application of the clone, which acknowledges every state at once."""
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            answer = send_request(self.clone.socket, "GET", "/v1/zones")
            if answer.body.get("current"):
                self.fleet.recorder.add_event("permit", robot=original.name, is_clone=True, sent=answer.sent, received=answer.received,
                                              valid_for=answer.body["valid_for_ms"] / 1000, closed=answer.body["closed"])
            send_request(self.clone.socket, "PUT", "/v1/zones/handled", {"id": answer.body.get("id")})
            time.sleep(0.03)

    def stop_clone(self) -> None:
        self.clone.kill_process()
        time.sleep(7)  # A duplicate must not end by itself.

    def clone_robot(self, _: Node) -> None:
        """Runs a copy beside a robot, and then cuts off the original."""
        with self.prepare_clone() as original:
            self.start_clone()
            with self.record_period("clone", node=original.name):
                self.acknowledge_states(original, 6)
                with self.fleet.cut_links([original]):
                    self.acknowledge_states(original, 5)
                self.stop_clone()

    def clone_isolated_robot(self, _: Node) -> None:
        """Runs a copy while the original is cut off, so that the copy gets the key. The original then returns."""
        with self.prepare_clone() as original:
            with self.fleet.cut_links([original]):
                self.start_clone()
                self.acknowledge_states(original, 7)
            with self.record_period("clone", node=original.name):
                self.acknowledge_states(original, 6)
                self.stop_clone()

    def clone_during_recovery(self, _: Node) -> None:
        """A copy has the key when the history is lost, and its original returns in the hold. Both then run into the new history."""
        with self.prepare_clone() as original, ThreadPoolExecutor() as executor:
            with self.fleet.cut_links([original]):
                self.start_clone()
                self.acknowledge_states(original, 5)
                self.recover_from_survivor()
            with self.record_period("clone", node=original.name):
                application = executor.submit(self.acknowledge_states, original, RESUME_WAIT + 20)
                self.resume_site()
                application.result()
                self.stop_clone()

    def silence_feed(self, _):
        self.random.choice(self.feeds).silent_until = time.monotonic() + 2 * POSITION_TTL
        time.sleep(2 * POSITION_TTL)

    def force_recovery(self, _: Node) -> None:
        self.recover_from_survivor()
        self.resume_site()

    def recover_from_survivor(self) -> None:
        """Recovers from a voter that has missed the last 3 s. The two others return later, with or without their disks."""
        lost = self.wait_for_voters()
        survivor = lost.pop(self.random.randrange(2))  # The leader or a follower.
        with self.lose_history() as loss, contextlib.ExitStack() as outage:
            time.sleep(1)  # The survivor may lag when it is cut off.
            with self.fleet.cut_links([survivor]):
                time.sleep(3)
                loss["outage_start"] = time.monotonic()
                outage.enter_context(restart_processes(lost))
            self.recover_site([survivor])
            for node in lost[:self.random.randint(0, 2)]:
                node.replace_data()
        self.set_voters([survivor, *lost])

    def roll_back_site(self, _: Node, is_snapshot: bool = False) -> None:
        """Restores every gateway from a backup, so that only the robots know of the lost history."""
        with self.lose_history() as loss:
            back_up_data(self.fleet.gateways, link_or_copy_file if is_snapshot else shutil.copy2)
            time.sleep(4)
            loss["outage_start"] = time.monotonic()
            with restart_processes(self.fleet.gateways):
                for node in self.fleet.gateways:
                    node.replace_data()
                    (node.directory / "backup").rename(node.data_directory)
        time.sleep(8)
        self.recover_site()
        self.resume_site()

    def roll_back_volumes(self, gateway: Node) -> None:
        """The voters cannot tell this from a power cut, so the robots must halt the site."""
        self.roll_back_site(gateway, is_snapshot=True)
