"""Workloads that send many publishes to one gateway at the same instant: wide bursts and overload."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from api_client import send_burst
from workloads import LONG_RETENTION

# The minimum, format 1 and Ethernet datagram sizes, two full datagrams, and the two limits of an inline payload.
BOUNDARY_WEIGHTS = {548: 4, 1200: 10, 1452: 8, 2400: 3, 8192: 1, 16384: 1}
MAX_HEADER_SIZE = 260
KEY_SIZE = 32
# A gateway admits 256 unanswered publishes of one priority for another site.
OVERLOAD_REQUEST_COUNT = 400
OVERLOAD_SAFETY_COUNT = 4


def create_boundary_content():
    """Returns content whose payload ends near a size boundary, with or without headers. A third is compressible."""
    boundary = random.choices(list(BOUNDARY_WEIGHTS), BOUNDARY_WEIGHTS.values())[0]
    size = boundary - KEY_SIZE - random.choice([random.randint(-2, 2), random.randint(0, MAX_HEADER_SIZE)])
    period = random.choice([size, size, 24])
    return (random.randbytes(period) * (size // period + 1))[:size]


def publish_burst(workloads, process_pool, gateway, publications):
    """Records each publication. One with an unknown outcome is repeated; one with a 429 is not. Returns the latter."""
    requests = [(publication.query, publication.payload, publication.key) for publication in publications]
    # Another process sends them, because this one's threads compete for the interpreter lock.
    results = process_pool.submit(send_burst, workloads.client.cluster, gateway, requests).result()
    refused_publications = []

    def record_result(publication, result):
        if result["code"] == 429:
            refused_publications.append(publication)
            workloads.history.write_event("refused_publish", **publication.get_fields(), **result)
            return
        if result["code"] in (0, 408, 503):
            result = publication.send(workloads.client) | {"start": result["start"]}
        workloads.record_publish(publication, result)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(record_result, publications, results))
    return refused_publications


def run_wide_bursts(workloads, process_pool):
    """Publishes 20 to 60 `normal` messages of three senders at once, to the devices of every site."""
    while workloads.wait_for_next_operation(4):
        site = random.choice(workloads.sites)
        publications = [
            workloads.create_publication(site, f"burst{random.randrange(3)}", create_boundary_content(), workloads.sites,
                                         ["robot", "scanner"], LONG_RETENTION, priority="normal")
            for _ in range(random.randint(20, 60))]
        publish_burst(workloads, process_pool, workloads.client.choose_gateway(), publications)


def run_overload(workloads, process_pool):
    """Exceeds one gateway's limit of unanswered publishes for another site, and sends `safety` messages last."""
    gateway_sites = {member["name"]: member["site"] for member in workloads.members}
    next_time = time.monotonic() + 3
    while not workloads.stop_event.wait(next_time - time.monotonic()):
        next_time = time.monotonic() + random.uniform(6, 14)
        gateway = workloads.client.choose_gateway()
        site = random.choice([site for site in workloads.sites if site != gateway_sites[gateway]])
        priorities = [random.choice(["normal", "bulk"])] * OVERLOAD_REQUEST_COUNT + ["safety"] * OVERLOAD_SAFETY_COUNT

        def create_publication(priority, key=None):
            return workloads.create_publication(site, "overload", random.randbytes(64), [site], ["scanner"],
                                                LONG_RETENTION, key=key, priority=priority)

        refused_publications = publish_burst(workloads, process_pool, gateway, list(map(create_publication, priorities)))
        # A refusal must leave its key unused. The next sequence also shows whether a refused publish consumed one.
        for refused in refused_publications[-3:]:
            publication = create_publication("normal", refused.key)
            workloads.record_publish(publication, publication.send(workloads.client))
