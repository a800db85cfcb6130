"""The errors of a call. Their type says whether it can have changed anything."""


class KernwickError(Exception):
    """A call has failed."""


class RejectedError(KernwickError):
    """A gateway has rejected the call, which has changed nothing."""

    def __init__(self, status: int, detail: str, parameter: str = "", is_final: bool = False, ticket: str = "") -> None:
        super().__init__(f"{detail} (status {status})")
        self.status = status
        self.detail = detail
        self.parameter = parameter
        #: Every copy of the call gets this rejection, through any gateway.
        self.is_final = is_final
        #: A new ticket, if the call is refused for its own.
        self.ticket = ticket
        #: In a 410, the ledger still has every message that it has accepted within that many seconds.
        self.remembered_for = 0.0
        #: The request has passed a proxy, which may have sent an earlier copy of it.
        self.is_proxied = False


class UnavailableError(KernwickError):
    """No gateway has served the call in time, and it has changed nothing."""


class OutcomeUnknownError(KernwickError):
    """A change has ended without a definite answer. It may have taken effect, or may do so until the client cancels it."""
