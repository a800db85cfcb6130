"""Workloads for delivery scheduling: messages that the product may hold back, pace or batch."""

import random
import time

from workloads import LONG_RETENTION, build_closure_parameters

DEVICE_CLASSES = ["robot", "scanner"]


def publish_closure(workloads, site, stream, zone, size=900, **parameters):
    """Publishes to every robot of the site, and requires those in `zone`."""
    return workloads.publish_message(site, stream, size, [site], ["robot"], LONG_RETENTION,
                                     **build_closure_parameters(zone), **parameters)


def run_sustained_sender(workloads, site, stream, rate):
    """Publishes `rate` small messages per second to the devices of `site` and of the first site."""
    next_time = time.monotonic()
    while not workloads.stop_event.wait(next_time - time.monotonic()):
        next_time = max(next_time, time.monotonic() - 1) + random.expovariate(rate)
        workloads.publish_message(site, stream, random.choice([0, 100, 300]), sorted({site, workloads.sites[0]}),
                                  DEVICE_CLASSES, random.choice([1, 2, 5, LONG_RETENTION]),
                                  priority=random.choices(["safety", "normal", "bulk"], [2, 7, 1])[0])


def run_priority_sequences(workloads, site):
    """Publishes 3 to 6 consecutive messages of one sender, with independent priorities and sizes, then a closure."""
    while workloads.wait_for_next_operation(1.5):
        for _ in range(random.randint(3, 6)):
            size = random.choices([0, 1400, 17_000, 66_000, 250_000], [30, 30, 25, 12, 3])[0]
            workloads.publish_message(site, "sequence", size, [site], random.choice([["robot"], DEVICE_CLASSES]),
                                      random.choice([1, 4, LONG_RETENTION]),
                                      priority=random.choice(["safety", "normal", "bulk"]))
        zone = random.choice(workloads.get_zones(site))
        if message_id := publish_closure(workloads, site, "sequence", zone):
            workloads.closures.append((message_id, zone))
            workloads.read_clearance(message_id, zone, {"wait": "300ms"})
            workloads.read_peers(message_id)


def run_alternating_closures(workloads, site):
    """Moves a robot into a zone just before its closure, and another just after it. Only the first is required."""
    feed = workloads.position_feeds[site]
    while workloads.wait_for_next_operation(0.15):
        zone = random.choice(workloads.get_zones(site))
        with feed.lock:
            feed.move_robot(feed.choose_robot(), [zone])
            message_id = publish_closure(workloads, site, "alternating", zone)
            feed.move_robot(feed.choose_robot(), [zone])
        if message_id:
            workloads.closures.append((message_id, zone))
            # The peer read follows at once, so that it contradicts a `clear` that precedes a receipt.
            for query in (None, {"wait": "500ms"}):
                workloads.read_clearance(message_id, zone, query)
                workloads.read_peers(message_id)


def run_immobilizations(workloads, site):
    """Excludes one robot from a closure, so that only an immobilization lets its zone be clear."""
    feed = workloads.position_feeds[site]
    while workloads.wait_for_next_operation(0.5):
        with feed.lock:
            name = feed.choose_robot()
            zone = feed.positions[name][0]
        message_id = publish_closure(workloads, site, "immobilization", zone, excluded_name=name)
        for duration in random.choice([[0.5], [1], [60, 0]]) if message_id else []:
            workloads.send_change("immobilize", "PUT", f"/v1/members/{name}/immobilization",
                                  {"duration": f"{duration}s", "reason": "promise check"}, needs_ticket=True,
                                  name=name, duration=duration)
            for _ in range(12):
                workloads.read_clearance(message_id, zone)
                time.sleep(0.1)


def run_applied_reader(workloads, site):
    """Follows a closure at `level=applied` for longer than the application's commit interval."""
    while workloads.wait_for_next_operation(0.3):
        zone = random.choice(workloads.get_zones(site))
        message_id = publish_closure(workloads, site, "applied", zone)
        deadline = time.monotonic() + 6
        while message_id and time.monotonic() < deadline and workloads.wait_for_next_operation(0.2):
            workloads.read_status(message_id, {"level": "applied", "wait": "50ms"})
            workloads.read_clearance(message_id, zone, {"level": "applied"})
            workloads.read_peers(message_id)
