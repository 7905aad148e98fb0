"""How far a subscription has got in each of its queries, by the rules under "Cursors" in docs/http.md."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from typing import Any

from .errors import MillraceError


@dataclass(frozen=True)
class Cursor:
    """Where to go on following a query. With no `after`, that is now, or with what is `raised` now."""

    name: str
    after: int | None = None
    notices_after: int | None = None
    life: int | None = None
    witness: int | None = None
    raised: bool = False
    ended: bool = False
    """The name's query was dropped or has stopped, and no later one has begun."""


class Positions:
    """Progress is kept once for all names, so a line costs the same however many there are."""

    def __init__(self, cursors: Iterable[Cursor]) -> None:
        self._own: dict[str, Cursor] = {}
        for cursor in cursors:
            if self._own.setdefault(cursor.name, cursor) is not cursor:
                raise MillraceError("bad_request", f"query {cursor.name} is given twice")
        # A node spells a name as its CREATE did, which may be in another case than the cursor's.
        self._spellings = {name.lower(): name for name in self._own} | {name: name for name in self._own}
        self._open = set(self._own)
        """Those that may give more. An end counts only if the present reply tells of it, since the name may have come back."""
        self._forgotten: set[str] = set()
        self._progress: int | None = None
        self._notice_progress: int | None = None
        self._witness: int | None = None
        self.must_resume = False

    def name_of(self, spelling: str) -> str:
        return self._spellings.get(spelling) or self._spellings[spelling.lower()]

    def names(self) -> list[str]:
        return list(self._own)

    def cursor(self, name: str) -> Cursor:
        own = self._own[name]
        witness = own.witness if self._witness is None else self._witness
        if own.raised:
            return replace(own, after=None, life=None, witness=witness)
        if own.ended:
            return replace(own, witness=witness)
        after = _later(own.after, self._progress)
        return Cursor(name, after, _later(own.notices_after, self._notice_progress), own.life, witness)

    def cursors(self) -> list[Cursor]:
        return [self.cursor(name) for name in self._own]

    def all_ended(self) -> bool:
        return not self._open

    def forget_ended(self) -> bool:
        """For the refusal of an unknown name, which may be any that has ended. Returns whether to ask again."""
        before = self._forgotten
        self._forgotten = {name for name, cursor in self._own.items() if cursor.ended}
        self._open -= self._forgotten
        return not self._forgotten <= before

    def resume(self) -> list[Cursor]:
        """Gives what to ask a node for. One reply's progress says nothing of the next's."""
        self._open = set(self._own) - self._forgotten
        self._own = {cursor.name: cursor for cursor in self.cursors()}
        self._progress = self._notice_progress = None
        self.must_resume = False
        return [replace(cursor, ended=name in self._forgotten) for name, cursor in self._own.items()]

    def on_window(self, name: str, end: int) -> None:
        own = self._own[name]
        self._own[name] = Cursor(name, end, own.notices_after, own.life, own.witness)
        self._go_on(name)

    def on_late_notice(self, name: str, at: int) -> None:
        self._own[name] = replace(self._own[name], notices_after=_later(self._own[name].notices_after, at))

    def on_end(self, name: str, goes_on: bool) -> None:
        self._own[name] = replace(self.cursor(name), ended=True)
        if not goes_on:
            self._open.discard(name)

    def later_lives(self, line: Mapping[str, Any]) -> dict[str, int]:
        """Those of a progress line that are other than a name has had."""
        lives = {self.name_of(spelling): life for spelling, life in line.get("lives", {}).items()}
        return {name: life for name, life in lives.items() if self._own[name].life not in (None, life)}

    def begin_with_raised(self, name: str) -> None:
        """The present reply is of no further use."""
        self._own[name] = replace(self._own[name], raised=True)
        self.must_resume = True

    def on_progress(self, line: Mapping[str, Any]) -> None:
        for spelling in line.get("going_on", ()):
            self._go_on(self.name_of(spelling))
        for spelling, life in line.get("lives", {}).items():
            name = self.name_of(spelling)
            self._own[name] = replace(self._own[name], life=life, ended=False)
        for spelling, after in line.get("after", {}).items():
            name = self.name_of(spelling)
            self._own[name] = replace(self._own[name], after=_later(self._own[name].after, after))
        for spelling, at in line.get("notices_after", {}).items():
            self.on_late_notice(self.name_of(spelling), at)
        self._progress = _later(self._progress, line["progress"])
        self._notice_progress = _later(self._notice_progress, line.get("notice_progress"))
        self._witness = _later(self._witness, line.get("witness"))

    def _go_on(self, name: str) -> None:
        self._open.add(name)
        self._forgotten.discard(name)


def _later(one: int | None, other: int | None) -> int | None:
    return other if one is None else one if other is None else max(one, other)
