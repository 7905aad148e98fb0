"""The Python client of Millrace. Start with `connect`."""

from .cluster import Cluster, connect
from .cursors import Cursor
from .errors import MillraceError, QueryStoppedError, UnsentRowsError
from .producer import Producer
from .results import Notice, Window
from .statements import Result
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
