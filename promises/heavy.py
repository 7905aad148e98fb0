"""Queries whose windows are large enough to split their shards. Windows are compared by a digest of their rows."""

import hashlib
from collections import Counter, defaultdict
from dataclasses import dataclass

ROWS_IN_A_BODY = 150_000


def meters(body):
    """Each body shares two thirds of its meters with the one before."""
    first = body * ROWS_IN_A_BODY // 3
    return range(first, first + ROWS_IN_A_BODY)


def as_csv(body):
    return "\n".join(["meter", *map(str, meters(body)), ""]).encode()


def digest(rows_as_json):
    return hashlib.sha256(rows_as_json.replace(b" ", b"")).hexdigest()


def _digest_of(pairs):
    return digest(("[" + ",".join(f'{{"meter":{meter},"n":{n}}}' for meter, n in pairs) + "]").encode())


@dataclass(frozen=True)
class Heavy:
    """An alert if it has no slide. Each has its own filter, so that none shares its state."""

    skipped: int
    slide: int = 0
    size: int = 0

    def select(self, stream):
        where = f"WHERE meter % 100 <> {self.skipped}"
        if not self.slide:
            return f"SELECT meter, meter * 2 AS n FROM {stream} {where}"
        window = f"HOP({stream}, accepted_at, INTERVAL '{self.slide} ms', INTERVAL '{self.size} ms')"
        return f"SELECT meter, SUM(meter) AS n FROM {window} {where} GROUP BY window_end, meter"

    def windows(self, times, first=0):
        """Each window's end and digest, given each body's `accepted_at`, and the first body that the query saw."""
        seen = defaultdict(list)
        for body, time in enumerate(times[first:], first):
            slide = self.slide or 1
            for end in range(time - time % slide + slide, time + (self.size or 1) + 1, slide):
                seen[end] += (meter for meter in meters(body) if meter % 100 != self.skipped)
        return [[end, _digest_of(self._rows(members))] for end, members in sorted(seen.items())]

    def _rows(self, members):
        if not self.slide:
            return ((meter, meter * 2) for meter in members)
        return ((meter, meter * count) for meter, count in sorted(Counter(members).items()))


HEAVY = [Heavy(0), Heavy(1), Heavy(2, 1000, 1000), Heavy(3, 1000, 3000), Heavy(4, 500, 1000), Heavy(5, 4000, 4000)]
# The places of those whose results a further query reads, and gives as they are.
COPIED = [0, 3]
