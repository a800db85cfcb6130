"""Runs the clients and the faults against one fleet."""

import threading
import time
import traceback

from doors import Door, observe_site
from faults import ROBOT_FAULTS, FaultInjector
from feed import Feed
from fleet import PAYLOAD_CLASS, RESUME_WAIT, SITE, SITE_PATH, STATE_CLASS, ZONES, Fleet, wait_until
from publishers import LOADS, Publisher
from replays import Replayer
from robots import PayloadRobot, StateRobot

SETTLING_TIME = 10


class ThreadGroup:
    """Repeats functions in threads, and records an exception as an error of the run."""

    def __init__(self, recorder):
        self.recorder, self.threads, self.is_stopping = recorder, [], False

    def start_loop(self, function):
        def run_loop():
            try:
                while not self.is_stopping:
                    function()
            except Exception:
                self.recorder.add_event("error", traceback=traceback.format_exc())
        self.threads.append(threading.Thread(target=run_loop, daemon=True))
        self.threads[-1].start()

    def stop_loops(self):
        self.is_stopping, deadline = True, time.monotonic() + 130 + RESUME_WAIT
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))


def close_permanently(fleet, zone):
    answer = fleet.call_until_definite("PUT", f"{SITE_PATH}/zones/{zone}/closures/permanent", {"zone": zone, "closed": True})
    fleet.recorder.add_event("close", zone=zone, holder="permanent", has_payload=True, **answer._asdict())


def sleep_while_serving(fleet: Fleet, duration: float) -> None:
    """Sleeps for duration, plus the holds in that time."""
    deadline = fleet.get_serving_time() + duration
    while fleet.get_serving_time() < deadline:
        time.sleep(0.1)


def run_workload(options, recorder):
    specifications = [(f"robot-{index}", STATE_CLASS, options.binary) for index in range(5)]
    if not options.state_only:
        specifications += [(f"tugger-{index}", PAYLOAD_CLASS, options.binary) for index in range(2)]
    if options.released_binary:
        specifications += [(f"released-{index}", PAYLOAD_CLASS, options.released_binary) for index in range(2)]
    devices, administrator, clients, faults = (ThreadGroup(recorder) for _ in range(4))
    with Fleet(options.output_directory, recorder, options.binary, specifications, options.local_gateway_count) as fleet:
        replayer = Replayer(fleet, options.seed)
        feeds = [Feed(fleet, replayer, "fetch", echoes_ticket=False), Feed(fleet, replayer, "echo", echoes_ticket=True)]

        def start_robot(node):
            robot, feed = (StateRobot if node.node_class == STATE_CLASS else PayloadRobot)(node, options.seed), feeds[node.slot % 2]
            recorder.add_event("robot", robot=node.name, reads_state=node.node_class == STATE_CLASS, source=feed.source)
            feed.robots = [*feed.robots, robot]
            devices.start_loop(robot.poll_node)
            devices.start_loop(robot.handle_entries)

        for node in fleet.robots:
            start_robot(node)
        for feed in feeds:
            devices.start_loop(feed.report_positions)
        close_permanently(fleet, ZONES[-1])
        administrator.start_loop(lambda: observe_site(fleet))
        clients.start_loop(replayer.replay_report)
        clients.start_loop(replayer.replay_call)
        for index in range(4):
            clients.start_loop(Door(fleet, f"door-{index}", options.seed).hold_zone)
        publishers = [Publisher(fleet, priority, options.seed) for priority in LOADS]
        for publisher in publishers:
            clients.start_loop(publisher.publish_message)
            clients.start_loop(publisher.read_recent_status)
        late_robot = fleet.add_node("robot-late", STATE_CLASS, options.binary)
        for index, (nodes, names) in enumerate([(fleet.gateways, options.site_faults)] + 3 * [(fleet.robots, ROBOT_FAULTS)]):
            faults.start_loop(FaultInjector(fleet, feeds, nodes, names, f"{options.seed} {index}").inject_fault)

        sleep_while_serving(fleet, options.duration / 2)
        arguments = ("members", "enroll", late_robot.name, "--site", SITE, "--class", STATE_CLASS, "--dir", str(fleet.directory))
        with fleet.site_fault_lock:  # A loss of history could undo the enrollment.
            wait_until(lambda: fleet.run_command(*arguments), "the enrollment")
            late_robot.set_listen_port()
            late_robot.start_process()
            start_robot(late_robot)
            time.sleep(1)
        fleet.robots.append(late_robot)
        sleep_while_serving(fleet, options.duration / 2)

        faults.stop_loops()
        clients.stop_loops()
        time.sleep(SETTLING_TIME)
        administrator.stop_loops()
        recorder.add_event("settled")
        for publisher in publishers:
            for message_id in publisher.message_ids:
                publisher.read_status(message_id, fleet.call_until_definite)
        for zone in ZONES[:-1]:
            close_permanently(fleet, zone)
        for zone in ZONES:
            answer = fleet.call_api("GET", f"{SITE_PATH}/zones/{zone}/clearance?level=applied&wait=10s", timeout=15)
            recorder.add_event("clearance", zone=zone, level="applied", **answer._asdict())
        devices.is_stopping = True
