"""Keeps cursors in a SQLite file, which a crash cannot tear and two programs cannot share."""

import contextlib
import ctypes
import os
import sqlite3
from collections.abc import Iterable, Iterator

from .cursors import Cursor
from .errors import MillraceError


class CursorFile:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = os.path.abspath(path)
        with self._explained():
            self._file = sqlite3.connect(self._path, timeout=0, check_same_thread=False)
            try:
                self._file.executescript("""
                    PRAGMA locking_mode = EXCLUSIVE;
                    PRAGMA journal_mode = WAL;
                    PRAGMA synchronous = NORMAL;
                    BEGIN EXCLUSIVE;
                    CREATE TABLE IF NOT EXISTS millrace_cursors (
                        name TEXT PRIMARY KEY, after INT, notices_after INT, life INT, witness INT, ended INT);
                    COMMIT""")
            except sqlite3.Error:
                self._file.close()
                raise

    def load(self) -> dict[str, Cursor]:
        with self._explained():
            rows = self._file.execute("SELECT * FROM millrace_cursors").fetchall()
        return {
            name: Cursor(name, after, notices_after, life, witness, ended=bool(ended))
            for name, after, notices_after, life, witness, ended in rows
        }

    def save(self, cursors: Iterable[Cursor]) -> None:
        """Leaves out those that have no place yet. A late notice can come before any window or progress."""
        placed = (c for c in cursors if (c.after is not None or c.notices_after is not None) and not c.raised)
        rows = [(c.name, c.after, c.notices_after, c.life, c.witness, c.ended) for c in placed]
        with self._explained(), self._file:
            self._file.executemany("REPLACE INTO millrace_cursors VALUES (?, ?, ?, ?, ?, ?)", rows)

    def close(self) -> None:
        self._file.close()

    def disown(self) -> None:
        """For a forked child. Closing the file there, even as Python ends, would delete the log that the parent writes."""
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._file))

    @contextlib.contextmanager
    def _explained(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as failure:
            hint = ". Another subscription is using it" if "locked" in str(failure) else ""
            raise MillraceError("bad_request", f"cannot keep cursors in {self._path}: {failure}{hint}") from failure
