"""What a subscription gives."""

import logging
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias

Cause: TypeAlias = Literal["gap", "partial", "late", "delayed", "lost", "rejected", "stopped"]

log = logging.getLogger("millrace")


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


@dataclass(frozen=True)
class Notice:
    """The query's windows that overlap [start, end) may be short or missing. One that has `stopped` gives none past `start`."""

    query: str
    cause: Cause
    start: int
    end: int
    count: int = 0
    """How many rows came late."""
    onward: bool = False
    """Later results may differ too."""
    reason: str = ""
    """Why the query has stopped."""

    def __str__(self) -> str:
        if self.cause == "stopped":
            return f"Query {self.query} has stopped: {self.reason}"
        until = "onward" if self.onward else f"to {self.end}"
        return f"The results of {self.query} from {self.start} {until} may be short ({self.cause})"


def log_notice(notice: Notice) -> None:
    log.log(logging.ERROR if notice.cause in ("lost", "stopped") else logging.WARNING, "%s", notice)


def log_staleness(is_stale: bool) -> None:
    log.warning("Results are not getting through" if is_stale else "Results are getting through again")
