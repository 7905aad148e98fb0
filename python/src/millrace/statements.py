"""Statements' numbers and results."""

import contextlib
import itertools
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from .process import disown_at_fork


@dataclass(frozen=True)
class Result:
    """What one statement gave. A listing or a `SELECT` has `rows`, and a `notice` is for the statement's author."""

    rows: list[dict[str, Any]]
    name: str | None = None
    starts_at: int | None = None
    ends_at: int | None = None
    notice: str | None = None
    columns: list[str] = field(default_factory=list)
    """The keys of each row. A name that came before is given a number, as in `max` and `max_2`."""
    types: list[str] = field(default_factory=list)
    kind: str | None = None
    dropped_queries: list[str] = field(default_factory=list)
    """Those that a cascade took with it."""


def result_of(fields: dict[str, Any]) -> Result:
    columns = _distinct(fields.get("columns", []))
    rows = [dict(zip(columns, values, strict=True)) for values in fields.get("rows", ())]
    known = {name: value for name, value in fields.items() if name in Result.__dataclass_fields__}
    return Result(**known | {"rows": rows, "columns": columns})


def _distinct(names: list[str]) -> list[str]:
    distinct: list[str] = []
    for name in names:
        numbered = (f"{name}_{number}" for number in itertools.count(2))
        distinct.append(next(n for n in numbered if n not in names + distinct) if name in distinct else name)
    return distinct


class Senders:
    """Each has one request under way at most, so the cluster remembers its number however long that takes."""

    def __init__(self) -> None:
        self._idle: list[tuple[str, int]] = []
        disown_at_fork(self)

    @contextlib.contextmanager
    def numbering(self) -> Iterator[dict[str, str]]:
        """The headers for all tries of one request."""
        try:
            sender, number = self._idle.pop()
        except IndexError:
            sender, number = f"python-{uuid.uuid4()}", 0
        try:
            yield {"Producer-Id": sender, "Producer-Seq": str(number)}
        finally:
            self._idle.append((sender, number + 1))

    def _disown(self) -> None:
        self._idle = []
