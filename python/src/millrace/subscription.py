"""Follows queries through node failures, with no window repeated or missed."""

import itertools
import threading
import time
from collections.abc import Callable, Iterator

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
        file: CursorFile | None,
        on_notice: Callable[[Notice], object],
        timeout: float,
    ) -> None:
        self._feed = feed
        self._positions = positions
        self._file = file
        self._on_notice = on_notice
        self._saved_at = 0.0
        self._reading = threading.Lock()
        self._in_hand: Window | None = None
        self._stops: dict[str, MillraceError] = {}
        self._source = feed.lines(timeout)
        # The first line fixes when "now" was, and a refusal belongs to the call that subscribed.
        self._lines: Iterator[Line] = itertools.chain(list(itertools.islice(self._source, 1)), self._source)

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
                for line in self._lines:
                    if window := self._read(line):
                        self._in_hand = window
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
        window, self._in_hand = self._in_hand, None
        if window:
            self._positions.on_window(window.query, window.end)
            self._save(window.query)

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
        self._lines = iter(())
        self._source.close()
        file, self._file = self._file, None
        if file:
            file.close()

    def _read(self, line: Line) -> Window | None:
        if "short" in line:
            self._read_notice(line)
        elif "query" in line:
            return self._read_result(self._positions.name_of(line["query"]), line)
        elif "progress" in line:
            self._positions.on_progress(line)
            for spelling in line.get("lives", ()):
                self._stops.pop(self._positions.name_of(spelling), None)
            if self._file and time.monotonic() - self._saved_at >= SAVE_PROGRESS_EVERY:
                self._file.save(self._positions.cursors())
                self._saved_at = time.monotonic()
        return None

    def _read_result(self, name: str, line: Line) -> Window | None:
        gap, partial = line.get("gap", False), line.get("partial", False)
        if "rows" in line:
            return self._told(Window(name, line["window_start"], line["window_end"], line["rows"], gap, partial))
        if "as_of" in line:
            return self._told(Window(name, line["as_of"], line["as_of"], line["raised"], gap, is_snapshot=True))
        if "lost" in line:
            self._on_notice(Notice(name, "lost", line["lost"]["from"], line["lost"]["to"]))
            self._positions.on_window(name, line["lost"]["to"])
        elif "error" in line:
            self._stops[name] = error_of(line["error"])
            after = self._positions.cursor(name).after or 0
            self._on_notice(Notice(name, "stopped", after, after, onward=True, reason=str(self._stops[name])))
            self._positions.on_end(name, "going_on" in line)
        elif "ends_at" in line:
            self._positions.on_end(name, "going_on" in line)
        self._save(name)
        return None

    def _told(self, window: Window) -> Window:
        if window.gap or window.partial:
            self._on_notice(Notice(window.query, "gap" if window.gap else "partial", window.start, window.end))
        return window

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
