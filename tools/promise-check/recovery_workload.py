"""Restarts a gated robot that has confirmed a closure, and keeps it from confirming again while clearance is read."""

import contextlib
import itertools
import random
import time
import uuid

from gated_robot import GATED_CONTENT_TYPE, GATED_ZONE
from restart_probe import read_incarnation
from workloads import LONG_RETENTION, build_closure_parameters

ACTIONS = ["rollback", "unwritable_disk", "damaged_payload", "restart_after_commit"]
STEP_TIMEOUT = 40
OBSERVATION_TIME = 0.8
POLL_INTERVAL = 0.05


class WorkloadEnded(Exception):
    """The load has ended, or a step has timed out and is recorded."""


def run_recovery_rounds(workloads, robot, first_action_index):
    with contextlib.suppress(WorkloadEnded):
        for index in itertools.count(first_action_index):
            RecoveryRound(workloads, robot, ACTIONS[index % len(ACTIONS)]).run()


class RecoveryRound:
    """Sends a closure and a `safety` message of another site. The robot has committed all earlier messages."""

    def __init__(self, workloads, robot, action):
        self.workloads = workloads
        self.history = workloads.history
        self.robot = robot
        self.action = action
        self.closure_id = self.remote_id = None
        self.closure_payload = random.randbytes(random.choice([200, 900, 3000, 20_000]))

    def run(self):
        robot = self.robot
        self.wait_until("readiness", robot.read_health)
        if self.action == "rollback":
            robot.create_backup()
        self.deliver_messages()
        if self.action == "restart_after_commit":
            self.commit_messages()
        {"rollback": self.roll_back, "unwritable_disk": self.restart_with_unwritable_disk,
         "damaged_payload": self.restart_with_damaged_payload, "restart_after_commit": self.restart_robot}[self.action]()
        self.wait_until("readiness", self.accept_messages_and_read_health)
        self.wait_until("confirmation", self.read_clearance)
        self.commit_messages()

    def deliver_messages(self):
        other_site = random.choice([site for site in self.workloads.sites if site != self.robot.site])
        self.remote_id = self.publish_message(other_site, random.randbytes(100), {"priority": "safety"})
        self.accept_message(self.remote_id)
        self.wait_until("receipt", lambda: self.read_status(self.remote_id))
        # The closure is sent last, so that it is usually in the last batch of the robot's log.
        self.closure_id = self.publish_message(self.robot.site, self.closure_payload, build_closure_parameters(GATED_ZONE))
        self.wait_until("decode request", lambda: self.closure_id in self.robot.undecided_ids)
        with self.record_blocked_interval("undecoded", has_receipt=False):
            self.observe_robot()
        self.accept_message(self.closure_id)
        self.wait_until("confirmation", self.read_clearance)

    def roll_back(self):
        """Accepts the two messages in a random order. The robot is not ready before the second."""
        first_id, second_id = random.sample([self.closure_id, self.remote_id], 2)
        self.restart_robot(self.robot.restore_backup)
        with self.record_blocked_interval("rollback", unready_since=self.robot.start_time):
            self.observe_robot()
        self.accept_message(first_id)
        with self.record_blocked_interval("rollback", blocks_zone=second_id == self.closure_id, unready_since=time.monotonic()):
            self.observe_robot()

    def restart_with_unwritable_disk(self):
        """A killed node confirms its last batch only after it has synced it again.

        A later batch, such as a zone state, proves that the closure was synced. The robot may then confirm it without a write.
        """
        is_sync_proven = False

        def inspect_disk():
            nonlocal is_sync_proven
            is_sync_proven = self.robot.has_batch_after_last_message()

        self.restart_robot(inspect_disk, is_disk_writable=False)
        with self.record_blocked_interval("unwritable_disk", blocks_zone=not is_sync_proven):
            self.observe_robot()
        self.robot.make_disk_writable()

    def restart_with_damaged_payload(self):
        self.restart_robot(lambda: self.robot.damage_payload(self.closure_payload))
        with self.record_blocked_interval("damaged_payload", unready_since=self.robot.start_time):
            self.observe_robot()

    def restart_robot(self, change_disk=lambda: None, is_disk_writable=True):
        """Returns once the ledger has the new start."""
        def read_current_incarnation():
            return read_incarnation(self.workloads.local_client, self.robot.name)

        previous_incarnation = self.wait_until("incarnation", read_current_incarnation)
        self.robot.kill_process()
        change_disk()
        time.sleep(random.uniform(0, 0.5))
        self.robot.start_process(is_disk_writable)

        def is_registered():
            self.robot.read_health()
            return read_current_incarnation() > previous_incarnation

        self.wait_until("registration", is_registered)

    @contextlib.contextmanager
    def record_blocked_interval(self, cause, blocks_zone=True, has_receipt=True, unready_since=None):
        start = time.monotonic()
        yield
        self.history.write_event("blocked_interval", name=self.robot.name, id=self.closure_id, cause=cause,
                                 blocks_zone=blocks_zone, has_receipt=has_receipt, unready_since=unready_since,
                                 start=start, end=time.monotonic())

    def observe_robot(self):
        deadline = time.monotonic() + OBSERVATION_TIME
        while time.monotonic() < deadline:
            self.read_clearance()
            self.read_status(self.closure_id)
            self.robot.read_health()
            time.sleep(POLL_INTERVAL)

    def wait_until(self, step, get_result):
        """Returns the first true result, and records how long the step took."""
        start = time.monotonic()
        while not (result := get_result()) and time.monotonic() < start + STEP_TIMEOUT:
            if self.workloads.stop_event.wait(POLL_INTERVAL):
                raise WorkloadEnded
        self.history.write_event("recovery_step", name=self.robot.name, action=self.action, step=step,
                                 is_complete=bool(result), start=start, end=time.monotonic())
        if not result or self.workloads.stop_event.is_set():
            raise WorkloadEnded
        return result

    def publish_message(self, site, payload, parameters):
        query = {"sender": f"{site}/{self.robot.name}", "to": f"site={self.robot.site},name={self.robot.name}",
                 "retention": f"{LONG_RETENTION}s"} | parameters
        headers = {"Idempotency-Key": uuid.uuid4().hex, "Content-Type": GATED_CONTENT_TYPE}
        result = self.workloads.client.send_with_retries("POST", "/v1/messages", query, payload, headers)
        if result["code"] != 202:
            raise RuntimeError(f"the publish to {self.robot.name} failed: {result}")
        return result["body"]["id"]

    def accept_message(self, message_id):
        self.wait_until("verdict", lambda: self.robot.accept_message(message_id))

    def accept_messages_and_read_health(self):
        for message_id in (self.closure_id, self.remote_id):
            self.robot.accept_message(message_id)
        return self.robot.read_health()

    def commit_messages(self):
        self.wait_until("commit", lambda: self.robot.commit_messages([self.closure_id, self.remote_id]))

    def read_status(self, message_id):
        """Returns whether the robot has a receipt."""
        result = self.workloads.client.send_once("GET", f"/v1/messages/{message_id}")
        if result["code"] != 200:
            return False
        self.history.write_event("gated_status", name=self.robot.name, **result | {"body": {"targets": result["body"]["targets"]}})
        return result["body"]["targets"]["delivered"] == 1

    def read_clearance(self):
        """Returns whether the answer counts the robot as confirmed. Robots without a position may still block."""
        result = self.workloads.client.send_once("GET", f"/v1/messages/{self.closure_id}/clearance", {"zone": GATED_ZONE})
        if "clear" not in result["body"]:
            return False
        self.history.write_event("gated_clearance", name=self.robot.name, **result)
        return is_counted_as_confirmed(result["body"], self.robot.name)


def is_counted_as_confirmed(clearance, name):
    return clearance["clear"] or "cause" not in clearance and all(robot["name"] != name for robot in clearance["blocking"])
