"""Reads which machine hosts the leader of each site's ledger."""

import time

from api_client import ApiClient


def has_current_voters(site_status):
    return bool(site_status.get("quorum")) and all(
        voter["reachable"] and not voter["recovering"] for voter in site_status["voters"])


def print_leaders(cluster, timeout):
    """Waits until every voter is current, then prints each site's leader. Returns False after `timeout` seconds."""
    client = ApiClient(cluster, is_local_only=True)
    machines = {node["name"]: node.get("machine", 0) for node in cluster["nodes"]}
    sites = sorted({node["site"] for node in cluster["nodes"]})
    deadline = time.monotonic() + timeout
    while True:
        statuses = {site: client.send_once("GET", f"/v1/sites/{site}", timeout=2)["body"] for site in sites}
        is_current = all(map(has_current_voters, statuses.values()))
        if is_current or time.monotonic() > deadline:
            break
        time.sleep(0.3)
    for site, status in statuses.items():
        print(f"site={site} leader={status.get('leader')} machine={machines.get(status.get('leader'))}",
              f"voters_current={has_current_voters(status)} retained_messages={status.get('retained_messages')}")
    return is_current


def run_leader_poller(workloads, site):
    while not workloads.stop_event.wait(0.25):
        result = workloads.local_client.send_once("GET", f"/v1/sites/{site}")
        if result["body"].get("quorum"):
            workloads.history.write_event("leader", site=site, name=result["body"]["leader"], start=result["start"],
                                          end=result["end"])
