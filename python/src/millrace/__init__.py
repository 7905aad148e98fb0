"""The Python client of Millrace. Start with `connect`."""

from .cluster import Cluster, Result, connect
from .cursors import Cursor
from .errors import MillraceError, QueryStoppedError, UnsentRowsError
from .producer import Producer
from .results import Notice, Window
from .subscription import Subscription

__all__ = [
    "Cluster",
    "Cursor",
    "MillraceError",
    "Notice",
    "Producer",
    "QueryStoppedError",
    "Result",
    "Subscription",
    "UnsentRowsError",
    "Window",
    "connect",
]
