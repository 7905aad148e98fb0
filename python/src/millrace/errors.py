"""What can go wrong."""

from collections.abc import Mapping
from typing import Any


class MillraceError(Exception):
    """A refusal or failure. `code` is one of the HTTP API's, such as `bad_sql`."""

    def __init__(self, code: str, message: str, *, retryable: bool = False, retry_after: float = 0) -> None:
        super().__init__(message)
        self.code = code
        self.retryable = retryable
        self.retry_after = retry_after

    def __reduce__(self) -> tuple[Any, ...]:
        """A pool of processes pickles it, which by default would call the constructor with the message alone."""
        return _blank, (type(self), *self.args), vars(self)


class UnsentRowsError(MillraceError):
    """A producer's request failed. `rows` has its rows and all later ones, in order, as they would have been sent.

    The first `in_doubt` of them may have been accepted. That is none unless the code is `outcome_unknown`.
    """

    def __init__(self, cause: MillraceError, rows: list[dict[str, Any]], in_doubt: int) -> None:
        super().__init__(cause.code, f"{cause}. The error's `rows` has the {len(rows):,} unacknowledged rows")
        self.rows = rows
        self.in_doubt = in_doubt


class QueryStoppedError(MillraceError):
    """A subscription has nothing left to follow, and this query ended in an error."""

    def __init__(self, query: str, cause: MillraceError) -> None:
        super().__init__(cause.code, f"query {query} has stopped: {cause}")
        self.query = query


def _blank(kind: type[MillraceError], *args: object) -> MillraceError:
    return kind.__new__(kind, *args)


def error_of(fields: Mapping[str, Any]) -> MillraceError:
    """Takes the `error` object of a reply."""
    return MillraceError(
        fields.get("code", "internal"),
        fields.get("message", ""),
        retryable=fields.get("retryable", False),
        retry_after=(fields.get("retry_after_ms") or 0) / 1000,
    )
