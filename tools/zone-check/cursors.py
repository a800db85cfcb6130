"""The cursor of an application, in the text of docs/reference/device-api.md#gaps-and-cursors."""

import collections
from dataclasses import dataclass
from typing import Any, Literal

# An application has handled an entry, skips it, or ignores it and omits it from its commits.
Statement = Literal["handled", "skipped", "omitted", "gap"]
MAX_RANGE_COUNT = 30


@dataclass
class Range:
    id_prefix: str  # The sender and the epoch.
    statement: Statement
    first_sequence: int
    last_sequence: int

    def format_element(self) -> str:
        if self.statement == "gap":
            return f"{self.id_prefix}~0{self.last_sequence}:{self.first_sequence}"
        word = "handled" if self.statement == "handled" else "skipped"
        sequences = f"{self.first_sequence}-" * (self.first_sequence < self.last_sequence) + str(self.last_sequence)
        return f"{self.id_prefix}~{self.last_sequence}:{word}={sequences}"


class Cursor:
    """Keeps the latest ranges of each sender."""

    def __init__(self) -> None:
        self.ranges: dict[str, collections.deque[Range]] = collections.defaultdict(lambda: collections.deque(maxlen=MAX_RANGE_COUNT))

    def add_entry(self, entry: dict[str, Any], statement: Statement) -> None:
        id_prefix, sequence_text = entry["id"].rsplit("~", 1)
        sequence, ranges = int(sequence_text), self.ranges[entry["sender"]]
        if entry.get("gap"):
            ranges.append(Range(id_prefix, "gap", entry["first_sequence"], sequence))
        elif ranges and (ranges[-1].id_prefix, ranges[-1].statement, ranges[-1].last_sequence) == (id_prefix, statement, sequence - 1):
            ranges[-1].last_sequence = sequence
        else:
            ranges.append(Range(id_prefix, statement, sequence, sequence))

    def format_text(self, is_commit: bool) -> str:
        return ",".join(item.format_element() for ranges in self.ranges.values() for item in ranges
                        if not (is_commit and item.statement == "omitted"))
