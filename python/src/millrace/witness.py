"""What lets a cluster tell that its disks were rolled back, by the rules under "Witnesses" in docs/http.md."""

import logging
import math
import time
from collections.abc import Mapping
from typing import NamedTuple

PAUSE_SECONDS = 1.0
"""No rollback fits in less, so a busy client sends none."""

log = logging.getLogger("millrace")


class _Newest(NamedTuple):
    accepted_at: int
    cluster_id: str | None
    heard_at: float


class Witness:
    """The newest time that any of a client's producers has been given. Threads that race leave one that is a moment older."""

    def __init__(self) -> None:
        self._newest = _Newest(0, None, -math.inf)

    def headers(self) -> dict[str, str]:
        """What a request that leaves now should carry."""
        accepted_at, cluster_id, heard_at = self._newest
        if time.monotonic() - heard_at < PAUSE_SECONDS:
            return {}
        return {"Witness": str(accepted_at)} | ({"Cluster-Id": cluster_id} if cluster_id else {})

    def on_ack(self, accepted_at: int, sent: Mapping[str, str], cluster_id: str | None, lost_since: str | None) -> None:
        """After a pause, only the reply to a request that carried the witness may replace it."""
        if lost_since:
            log.error("The cluster's disks were rolled back, and rows that it accepted after %s are gone", lost_since)
        newest = self._newest
        cluster_id = cluster_id or newest.cluster_id
        was_shown = self.headers().items() <= sent.items()
        if cluster_id != newest.cluster_id or (was_shown and accepted_at >= newest.accepted_at):
            self._newest = _Newest(accepted_at, cluster_id, time.monotonic())
