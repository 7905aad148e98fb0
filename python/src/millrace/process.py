"""What the end of a process, and a fork, mean for the objects of a client."""

import atexit
import codecs
import logging
import os
import sys
import weakref
from collections.abc import Callable
from typing import Any, Protocol, TextIO

from .errors import MillraceError

FAILED_CLEANUP = 120
"""Python's own exit code for a program whose output could not be written at its end."""

log = logging.getLogger("millrace")

# The first connection would import this on a producer's thread, and a fork just then would leave the child without it.
codecs.lookup("idna")


class Owned(Protocol):
    def _disown(self) -> None:
        """Called in a forked child, which must leave to its parent whatever was under way."""


_owned: weakref.WeakSet[Owned] = weakref.WeakSet()
_unfinished: set[Callable[[], None]] = set()
_watches_worker = False
_has_ended = False


def disown_at_fork(owned: Owned) -> None:
    _owned.add(owned)


def forked_error(what: str) -> MillraceError:
    return MillraceError("bad_request", f"the {what} was made before this process was forked; make one in each process")


def finish_at_exit(finish: Callable[[], None]) -> None:
    """If that raises, the process fails."""
    global _watches_worker
    _unfinished.add(finish)
    workers: Any = sys.modules.get("multiprocessing")
    if workers and workers.parent_process() and not _watches_worker:
        _watches_worker = True
        # A forked worker runs no atexit hook. This runs after its other finalizers.
        workers.util.Finalize(None, _end_worker, exitpriority=-sys.maxsize)


def has_ended() -> bool:
    """Whether nothing will finish a producer any more. Other hooks may still run, and so may a worker's threads."""
    if _has_ended:
        return True
    workers: Any = sys.modules.get("multiprocessing.util")
    return bool(workers and workers.is_exiting())


def forget(finish: Callable[[], None]) -> None:
    _unfinished.discard(finish)


def _finish_all() -> bool:
    global _has_ended
    _has_ended = all_saved = True
    for finish in list(_unfinished):
        try:
            finish()
        except MillraceError as error:
            log.error("Rows were not saved by the end of the program: %s", error)
            all_saved = False
    return all_saved


def _end_worker() -> None:
    if not _finish_all():
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(FAILED_CLEANUP)


class _FailingAtTheEnd:
    """Python ignores what an atexit hook raises, and `os._exit` would skip the rest of its cleanup. A last flush that fails sets the code."""

    closed = False

    def __init__(self, stream: TextIO | None) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def flush(self, is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        if self._stream:
            self._stream.flush()
        if is_finalizing():
            raise OSError("rows were not saved")


def _end_program() -> None:
    if not _finish_all():
        sys.stderr = _FailingAtTheEnd(sys.stderr)


def _begin_child() -> None:
    global _watches_worker
    _watches_worker = False
    _unfinished.clear()
    for owned in _owned:
        owned._disown()


atexit.register(_end_program)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_begin_child)
