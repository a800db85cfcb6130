"""Indexes a history, and answers what could have been true during an interval."""

import bisect
import math
from collections import Counter, defaultdict

from api_client import RETRYABLE_CODES
from position_feed import POSITION_TTL


def get_latest_effect_time(event):
    """A change without a definite answer may take effect at any later time."""
    return math.inf if event["code"] in RETRYABLE_CODES else event["end"]


class Record:
    """A history and the application logs, with the violations and the coverage that the checks find."""

    def __init__(self, events, logs, lost_machines):
        self.events = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.setup = self.events["setup"][0]
        self.members = {member["name"]: member for member in self.setup["members"]}
        self.logs = logs | build_socket_logs(self.events["socket_entry"])
        self.violations = defaultdict(list)
        self.coverage = Counter()
        self.lost_names = {name for name, index in self.setup["machines"].items() if index in lost_machines}
        self.messages = {event["body"]["id"]: event for event in self.events["publish"] if event["code"] == 202}
        self.messages_by_sender = defaultdict(list)
        for message in sorted(self.messages.values(), key=lambda message: message["body"]["sequence"]):
            self.messages_by_sender[message["query"]["sender"]].append(message)
        self.final_peers = {event["id"]: event for event in self.events["peers"] if event["is_final"]}
        self.expirations = {event["id"]: event for event in self.events["expire"]}
        self.removals = {event["name"]: event for event in self.events["remove"]}
        # A statement whose answer is a 412 has no effect.
        self.immobilizations = group_events([event for event in self.events["immobilize"] if event["code"] != 412], "name")
        self.restarts_without_payload = group_events(self.events["restart_without_payload"], "id")
        self.faults = group_events(self.events["fault"], "name")
        self.observations = group_events(self.events["peers"] + self.events["peer_event"], "id")
        self.position_updates = group_events(self.events["positions"], "site")
        self.position_versions = {site: self.build_position_versions(site)
                                  for site in {member["site"] for member in self.members.values()}}

    def require(self, condition, rule, *details):
        if not condition:
            self.violations[rule].append(" ".join(map(str, details)))

    def format_interval(self, event):
        return f"[{event['start'] - self.setup['start']:.3f}s, {event['end'] - self.setup['start']:.3f}s]"

    def build_position_versions(self, site):
        versions = [{name: member["zones"] for name, member in self.members.items()
                     if member["site"] == site and member["class"] == "robot"}]
        for update in self.position_updates[site]:
            versions.append(versions[-1] | update["changes"])
        return versions

    def list_lapsed_names(self, site: str, start: float, end: float) -> list[str]:
        """Returns the robots whose latest report had passed its ttl throughout [start, end]."""
        updates = self.position_updates[site]
        last_index = bisect.bisect_right(updates, end, key=lambda update: update["start"])
        names = []
        for name in self.position_versions[site][0]:
            latest = next((updates[index] for index in reversed(range(last_index)) if name in updates[index]["names"]), None)
            if latest and get_latest_effect_time(latest) + POSITION_TTL < start:
                names.append(name)
        return names

    def get_possible_versions(self, site, start, end):
        """Returns the slice of the versions of the site's positions that may have been current within [start, end]."""
        updates = self.position_updates[site]
        first_index = bisect.bisect_left(updates, start, key=get_latest_effect_time)
        last_index = bisect.bisect_right(updates, end, key=lambda update: update["start"])
        return slice(first_index, last_index + 1)

    def get_possible_positions(self, site, start, end):
        return self.position_versions[site][self.get_possible_versions(site, start, end)]

    def get_final_states(self, message_id):
        return self.final_peers.get(message_id, {}).get("states", {})

    def get_later_peer_reads(self, event):
        return [other for other in self.observations[event["id"]] if other["kind"] == "peers" and other["start"] > event["end"]]

    def may_be_immobilized(self, name, start, end):
        """One thread sends the statements about a robot, and each replaces the previous one."""
        statements = self.immobilizations[name]
        replacement_times = [*map(get_latest_effect_time, statements[1:]), math.inf]
        return any(statement["duration"] and statement["start"] < end
                   and start < min(get_latest_effect_time(statement) + statement["duration"], replacement_time)
                   for statement, replacement_time in zip(statements, replacement_times))

    def get_earliest_expiry(self, message_id):
        message = self.messages[message_id]
        return min(message["start"] + message["retention"], self.expirations.get(message_id, {}).get("start", math.inf))

    def is_removed_before(self, name, instant):
        removal = self.removals.get(name)
        return bool(removal) and removal["code"] == 200 and removal["end"] < instant

    def may_be_removed_before(self, name, instant):
        return name in self.removals and self.removals[name]["start"] < instant

    def is_down_throughout(self, name, start, end):
        # A signal takes effect shortly after it is sent. A busy recorder sends it well after `start`.
        return any(fault.get("signal_time", fault["start"]) + 0.1 < start and end < fault["end"] for fault in self.faults[name])

    def has_lost_disk_after(self, name, instant):
        return name in self.lost_names or any(
            fault["action"] in ("wipe", "rollback") and fault["end"] > instant for fault in self.faults[name])


def build_socket_logs(events):
    """Returns each socket device's entries since its last wipe, which also empties its application."""
    return {name: [event["entry"] for event in entries if event["disk_index"] == entries[-1]["disk_index"]]
            for name, entries in group_events(events, "name").items()}


def group_events(events, field):
    groups = defaultdict(list)
    for event in events:
        groups[event[field]].append(event)
    return groups
