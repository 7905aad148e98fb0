"""Follows queries through node failures, with no window repeated or missed."""

import itertools
import math
import threading
import time
from collections.abc import Callable, Container, Iterator
from functools import partial

from . import process
from .cursor_file import CursorFile
from .cursors import Cursor, Positions
from .errors import MillraceError, QueryStoppedError, error_of
from .feed import Feed, Line
from .results import Notice, Window

SAVE_PROGRESS_EVERY = 1.0


class Subscription:
    """Iterate over it, on one thread. That ends once all its queries have been dropped.

    A window counts as handled when you ask for the next, call `commit`, or leave a `with` block with no exception.
    """

    def __init__(
        self,
        feed: Feed,
        positions: Positions,
        alarms: Container[str],
        file: CursorFile | None,
        on_notice: Callable[[Notice], object],
        timeout: float,
    ) -> None:
        """`alarms` are the names whose windows must add up to what is raised."""
        self._feed = feed
        self._alarms = alarms
        self._positions = positions
        self._file = file
        self._on_notice = on_notice
        self._saves_at = -math.inf
        self._reading = threading.Lock()
        self._on_commit: Callable[[], None] | None = None
        self._stops: dict[str, MillraceError] = {}
        self._drops: dict[str, int] = {}
        """When each name's query ended, if no later one has begun. A reply that resumes says so again."""
        self._source = feed.lines(timeout)
        # The first line fixes when "now" was, and a refusal belongs to the call that subscribed.
        first = list(itertools.islice(self._source, 1))
        for line in first:
            if "progress" in line:
                self._read_progress({**line, "lives": {}} if positions.later_lives(line) else line)
        self._windows: Iterator[Window] = itertools.chain.from_iterable(
            map(self._read, itertools.chain(first, self._source))
        )
        process.disown_at_fork(self)

    def __enter__(self) -> "Subscription":
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        try:
            if failure is None:
                self.commit()
        finally:
            self.close()

    def __iter__(self) -> "Subscription":
        return self

    def __next__(self) -> Window:
        try:
            with self._reading:
                self.commit()
                for window in self._windows:
                    return window
        except BaseException:
            # A line may be half read, so going on could skip it.
            self.close()
            raise
        self.close()
        for name, stop in self._stops.items():
            if self._positions.all_ended():
                raise QueryStoppedError(name, stop)
        raise StopIteration

    def commit(self) -> None:
        """Counts the latest window as handled."""
        step, self._on_commit = self._on_commit, None
        if step:
            step()

    def cursors(self) -> list[Cursor]:
        """Where to resume, for a program that stores that itself. Give them to `subscribe` in place of the names."""
        return self._positions.cursors()

    def stop(self) -> None:
        """Makes the iteration end soon. Safe from any thread, and from a signal handler."""
        self._feed.cancel()

    def abandon(self) -> None:
        """As `close`, from any thread."""
        self.stop()
        if self._reading.acquire(blocking=False):
            try:
                self.close()
            finally:
                self._reading.release()

    def close(self) -> None:
        """Lets go of the connection and the cursor file. Safe to repeat."""
        self._windows = iter(())
        self._source.close()
        file, self._file = self._file, None
        if file:
            file.close()

    def _disown(self) -> None:
        def refuse() -> Window:
            raise process.forked_error("subscription")

        file, self._file = self._file, None
        if file:
            file.disown()
        self._reading = threading.Lock()
        # Another thread may have been inside the feed, which then cannot be closed.
        self._source = (line for line in list[Line]())
        self._windows = iter(refuse, None)

    def _read(self, line: Line) -> Iterator[Window]:
        if "short" in line:
            self._read_notice(line)
        elif "query" in line:
            yield from self._read_result(self._positions.name_of(line["query"]), line)
        elif "progress" in line:
            for name, life in self._positions.later_lives(line).items():
                yield from self._begin(name, life)
            self._read_progress(line)

    def _read_progress(self, line: Line) -> None:
        self._positions.on_progress(line)
        for spelling in line.get("lives", ()):
            self._stops.pop(self._positions.name_of(spelling), None)
        if self._file and time.monotonic() >= self._saves_at:
            self._file.save(self._positions.cursors())
            self._saves_at = time.monotonic() + SAVE_PROGRESS_EVERY

    def _begin(self, name: str, life: int) -> Iterator[Window]:
        """A cursor that has rested gets all of a new alarm's changes. Any other may have passed over some."""
        has_nothing_raised = self._drops.pop(name, None) is not None
        self._on_notice(Notice(name, "began", life, life))
        if name in self._alarms and not has_nothing_raised:
            if self._positions.cursor(name).ended:
                yield Window(name, life, life, [], is_snapshot=True)
            else:
                self._positions.begin_with_raised(name)

    def _read_result(self, name: str, line: Line) -> Iterator[Window]:
        gap = line.get("gap", False)
        if "rows" in line:
            start, end = line["window_start"], line["window_end"]
            yield self._in_hand(Window(name, start, end, line["rows"], gap, line.get("partial", False)))
        elif "as_of" in line:
            as_of, held_back = line["as_of"], line.get("held_back", 0)
            yield self._in_hand(Window(name, as_of, as_of, line["raised"], gap, is_snapshot=True, held_back=held_back))
        elif "lost" in line:
            self._on_notice(Notice(name, "lost", line["lost"]["from"], line["lost"]["to"]))
            self._pass(name, line["lost"]["to"])
        elif "error" in line:
            self._stops[name] = error_of(line["error"])
            after = self._positions.cursor(name).after or 0
            self._on_notice(Notice(name, "stopped", after, after, onward=True, reason=str(self._stops[name])))
            self._end(name, "going_on" in line)
        elif "ends_at" in line:
            at = line["ends_at"]
            is_news = self._drops.get(name) != at
            if is_news:
                self._drops[name] = at
                self._on_notice(Notice(name, "dropped", at, at))
            self._on_commit = partial(self._end, name, "going_on" in line)
            if is_news and name in self._alarms:
                yield Window(name, at, at, [], is_snapshot=True)
            self.commit()

    def _in_hand(self, window: Window) -> Window:
        if window.gap:
            self._on_notice(Notice(window.query, "gap", window.start, window.end))
        if window.partial:
            self._on_notice(Notice(window.query, "partial", window.start, window.end))
        if window.held_back:
            self._on_notice(Notice(window.query, "held_back", window.start, window.end, window.held_back))
        self._on_commit = partial(self._pass, window.query, window.end)
        return window

    def _pass(self, name: str, end: int) -> None:
        self._positions.on_window(name, end)
        self._save(name)

    def _end(self, name: str, goes_on: bool) -> None:
        self._positions.on_end(name, goes_on)
        self._save(name)

    def _read_notice(self, line: Line) -> None:
        short = line["short"]
        spellings = [line["query"]] if "query" in line else line.get("queries") or self._positions.names()
        for name in map(self._positions.name_of, spellings):
            count, onward = short.get("count", 0), short.get("onward", False)
            self._on_notice(Notice(name, short["cause"], short["from"], short["to"], count, onward))
            if "query" in line:
                self._positions.on_late_notice(name, line["at"])
                self._save(name)

    def _save(self, name: str) -> None:
        if self._file:
            self._file.save([self._positions.cursor(name)])
