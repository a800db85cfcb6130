"""Indexes of a record. A request takes effect at an unknown instant between `sent` and `received`."""

import bisect
import collections
import itertools
import math
from typing import NamedTuple

from fleet import BRAKING_TIME

# Longer than the timeout of one attempt, so that a later answer is not from a voter that was killed.
MAX_ANSWER_DELAY = 1.0


class Closure(NamedTuple):
    """It certainly stands from certain_start to certain_end, and cannot stand outside the possible period."""

    closure_id: str
    has_payload: bool
    possible_start: float
    certain_start: float
    certain_end: float
    possible_end: float
    lost_at: float  # When a loss of history may have erased it.


def merge_periods(periods):
    merged = []
    for start, end in sorted(periods):
        if merged and start <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], end)
        else:
            merged.append([start, end])
    return merged


def covers_request(periods, request):
    """Reports whether one of the merged periods contains the whole request."""
    index = bisect.bisect_right(periods, [request["sent"], math.inf]) - 1
    return index >= 0 and request["received"] < periods[index][1]


class History:
    def __init__(self, events):
        self.events = collections.defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.robots = {event["robot"]: event for event in self.events["robot"]}
        self.settled_at = min((event["time"] for event in self.events["settled"]), default=math.inf)
        self.clear_answers = [event for event in self.events["clearance"] if event["body"].get("clear")]
        self.accepted = {event["body"]["id"]: event for event in self.events["publish"] if event["status"] == 202}
        self.returned_ids = {close["body"].get("closure_id") for close in self.events["close"]}
        self.closures = self.index_closures()
        self.holds = self.index_holds()
        self.motion_periods, self.zone_periods = collections.defaultdict(list), collections.defaultdict(list)
        for robot in self.robots:
            for command, end in self.list_with_end_times("motor", robot):
                self.motion_periods[robot].append((command["time"], min(command["deadline"], end) + BRAKING_TIME))
            for position, end in self.list_with_end_times("position", robot):
                for zone in position["zones"]:
                    self.zone_periods[robot, zone].append((position["time"], end))
        for table in (self.motion_periods, self.zone_periods):
            table.update({key: merge_periods(periods) for key, periods in table.items()})

    def index_holds(self) -> list[list[float]]:
        """Returns the periods in which the site was certainly held or halted: those between two consecutive answers that say so."""
        answers = [answer for answer in self.events["site"] if answer["body"].get("quorum")]
        periods = []
        for is_serving, group in itertools.groupby(answers, lambda answer: answer["body"]["phase"] == "serving"):
            if not is_serving:
                run = list(group)
                periods.append([run[0]["received"], run[-1]["sent"]])
        return periods

    def find_resumption(self, time: float) -> float:
        """Returns when the operator first began a resume after time."""
        return min((event["start"] for event in self.events["resumption"] if time < event["start"]), default=math.inf)

    def list_with_end_times(self, kind, robot):
        events = [event for event in self.events[kind] if event["robot"] == robot]
        return zip(events, [event["time"] for event in events[1:]] + [math.inf])

    def find_loss(self, request):
        """Returns the loss of history that may have undone request, or None."""
        return next((loss for loss in self.events["history_loss"] if loss["start"] < request["received"] < loss["outage_start"] + MAX_ANSWER_DELAY), None)

    def overlaps_loss(self, request):
        """Reports whether a lost history may have executed an attempt of request."""
        return any(loss["start"] < request["received"] and request["sent"] < loss["time"] for loss in self.events["history_loss"])

    def list_revived_closes(self, answer, holder):
        """Returns the closes of which a recovery may have kept an unanswered attempt as holder, under an ID that no call returned.

        Such a closure stands until the recovered ledger answers that close, or a later one of its holder.
        """
        if holder["closure_id"] in self.returned_ids:
            return []
        closes = [close for close in self.events["close"] if (close["zone"], close["holder"]) == (answer["zone"], holder["name"])]
        return [close for close in closes if self.overlaps_loss(close) and close["sent"] < answer["received"]
                and (self.find_loss(close) or answer["sent"] < close["received"])
                and not any(close["received"] < later["sent"] and later["received"] < answer["sent"] and not self.find_loss(later) for later in closes)]

    def index_closures(self):
        releases = {event["closure_id"]: event for event in reversed(self.events["release"])}
        closures = collections.defaultdict(list)
        for close in self.events["close"]:
            closure_id, loss = close["body"].get("closure_id"), self.find_loss(close)
            release = releases.get(closure_id, {"sent": math.inf, "received": math.inf})
            possible_end = release["received"]
            if undoing_loss := self.find_loss(release):
                # The closure may return, until its holder's next one replaces it.
                possible_end = min((later["received"] for later in self.events["close"]
                                    if (later["zone"], later["holder"]) == (close["zone"], close["holder"])
                                    and later["sent"] > undoing_loss["time"] and not self.find_loss(later)), default=math.inf)
            closures[close["zone"]].append(Closure(closure_id, close["has_payload"], close["sent"], close["received"],
                                                   release["sent"], possible_end, loss["outage_start"] if loss else math.inf))
        return closures

    def list_robots_in_zone(self, answer):
        """Returns the robots that were in the zone throughout the request."""
        return [robot for robot in self.robots if covers_request(self.zone_periods[robot, answer["zone"]], answer)]

    def list_standing_closures(self, zone, start, end):
        """Returns the closures that were acknowledged before start, and that nobody began to release before end.

        The hold stands in for a lost closure, so a resume ends that.
        """
        return [closure for closure in self.closures[zone]
                if closure.certain_start < start and end < min(closure.certain_end, self.find_resumption(closure.lost_at))]
