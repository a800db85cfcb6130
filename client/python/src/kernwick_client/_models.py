"""The values that the API returns. Fields that a later gateway adds are ignored."""

from dataclasses import dataclass
from typing import Any, Literal

Document = dict[str, Any]
Level = Literal["delivered", "applied"]
Priority = Literal["safety", "normal", "bulk"]
Outcome = Literal["pending", "complete", "failed"]


@dataclass(frozen=True)
class Counts:
    """A set of targets by state. applied is a part of delivered."""

    total: int
    delivered: int
    pending: int
    refused: int
    applied: int


@dataclass(frozen=True)
class Status:
    """The state of a message. Only the outcome "complete" means that its threshold holds."""

    id: str
    sequence: int
    outcome: Outcome
    threshold_count: int
    targets: Counts
    required: Counts
    #: Why the message has failed, unless refusals are the reason.
    cause: str
    #: The sites whose targets the counts omit.
    unresolved_sites: tuple[str, ...]
    failed_results: int
    #: The sites that may have further targets than the counts include.
    unverified_sites: tuple[str, ...] = ()


@dataclass(frozen=True)
class Result:
    """A failure that a device's application has reported."""

    code: str
    detail: str


@dataclass(frozen=True)
class Peer:
    """The state of a message on one target. reason explains a refusal, and cause a pending state."""

    name: str
    site: str
    state: Literal["pending", "delivered", "refused"]
    required: bool
    applied: bool
    reason: str
    cause: str
    detail: str
    result: Result | None


@dataclass(frozen=True)
class Blocker:
    """A robot that keeps a zone from being clear."""

    name: str
    cause: str


@dataclass(frozen=True)
class Holder:
    """A standing closure of a zone."""

    name: str
    closure_id: str
    reason: str


@dataclass(frozen=True)
class Clearance:
    """One answer about a zone. It was true for an instant that has passed, so a door needs a ClearanceWatch."""

    was_clear: bool
    cause: str
    blocking: tuple[Blocker, ...]
    holders: tuple[Holder, ...]


@dataclass(frozen=True)
class Closure:
    """A committed closure. It stands until it is released or replaced."""

    site: str
    zone: str
    holder: str
    id: str


def parse_counts(document: Document) -> Counts:
    return Counts(document["total"], document["delivered"], document["pending"], document["refused"], document.get("applied", 0))


def parse_status(document: Document) -> Status:
    return Status(
        id=document["id"], sequence=document["sequence"], outcome=document["outcome"], threshold_count=document["threshold_count"],
        targets=parse_counts(document["targets"]), required=parse_counts(document["required"]), cause=document.get("cause", ""),
        unresolved_sites=tuple(document.get("unresolved_sites", ())), failed_results=document.get("failed_results", 0),
        unverified_sites=tuple(document.get("unverified_sites", ())),
    )


def parse_peer(document: Document) -> Peer:
    result = document.get("result")
    return Peer(
        name=document["name"], site=document["site"], state=document["state"], required=document["required"], applied=document["applied"],
        reason=document.get("reason", ""), cause=document.get("cause", ""), detail=document.get("detail", ""),
        result=Result(result["code"], result.get("detail", "")) if result else None,
    )


def parse_clearance(document: Document) -> Clearance:
    return Clearance(
        was_clear=document["clear"] is True, cause=document.get("cause", ""),
        blocking=tuple(Blocker(blocker["name"], blocker["cause"]) for blocker in document.get("blocking") or ()),
        holders=tuple(Holder(holder["name"], holder["closure_id"], holder.get("reason", "")) for holder in document.get("holders") or ()),
    )
