"""Client of Kernwick's HTTP API for doors, senders and position feeds."""

from ._client import Client
from ._errors import KernwickError, OutcomeUnknownError, RejectedError, UnavailableError
from ._models import Blocker, Clearance, Closure, Counts, Holder, Level, Outcome, Peer, Priority, Result, Status
from ._watch import ClearanceState, ClearanceWatch

__all__ = [
    "Blocker", "Clearance", "ClearanceState", "ClearanceWatch", "Client", "Closure", "Counts", "Holder", "KernwickError", "Level", "Outcome",
    "OutcomeUnknownError", "Peer", "Priority", "RejectedError", "Result", "Status", "UnavailableError",
]
