"""What a subscription gives."""

import logging
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias

Cause: TypeAlias = Literal[
    "gap", "partial", "held_back", "late", "delayed", "lost", "rejected", "stopped", "dropped", "began"
]

log = logging.getLogger("millrace")

_LEVELS = {"lost": logging.ERROR, "stopped": logging.ERROR, "dropped": logging.INFO, "began": logging.INFO}


@dataclass(frozen=True)
class Window:
    """One query's final rows for one window. Times are epoch milliseconds."""

    query: str
    start: int
    end: int
    rows: list[dict[str, Any]]
    gap: bool = False
    """The cluster delayed or lost records in it, so the rows may differ from a healthy cluster's."""
    partial: bool = False
    """It began before the query did."""
    is_snapshot: bool = False
    """The rows are all that an alarm has raised as of `end`, and not changes."""
    held_back: int = 0
    """How many further keys a gap leaves in doubt, for a snapshot."""


@dataclass(frozen=True)
class Notice:
    """The query's windows that overlap [start, end) may be short or missing. Or, at `start`, it has `stopped`, was `dropped` or `began` anew."""

    query: str
    cause: Cause
    start: int
    end: int
    count: int = 0
    """How many rows came late, or how many keys are held back."""
    onward: bool = False
    """Later results may differ too."""
    reason: str = ""
    """Why the query has stopped."""

    def __str__(self) -> str:
        if self.cause == "stopped":
            return f"Query {self.query} has stopped: {self.reason}"
        if self.cause == "dropped":
            return f"Query {self.query} was dropped at {self.start}"
        if self.cause == "began":
            return f"The results of {self.query} are now those of a query that began at {self.start}"
        if self.cause == "held_back":
            return f"Alarm {self.query} has {self.count} keys that a gap leaves in doubt, as of {self.end}"
        until = "onward" if self.onward else f"to {self.end}"
        return f"The results of {self.query} from {self.start} {until} may be short ({self.cause})"


def log_notice(notice: Notice) -> None:
    log.log(_LEVELS.get(notice.cause, logging.WARNING), "%s", notice)


def log_staleness(is_stale: bool) -> None:
    log.warning("Results are not getting through" if is_stale else "Results are getting through again")
