"""The stream and its queries, for each kind of time and each size of query."""

from dataclasses import dataclass

STREAM = "readings"
COUNTER = "counted"
FEEDERS = 2000
DELAY_MS = 2000

_WATERMARKS = {"arrival": None, "clock": "accepted_at", "data": "ts"}

TIMES = list(_WATERMARKS)
SIZES = ["many", "few"]


@dataclass(frozen=True)
class Rules:
    time: str
    size: str

    @property
    def is_measured(self):
        return _WATERMARKS[self.time] is not None

    @property
    def delay_ms(self):
        return DELAY_MS if self.is_measured else 0

    def queries(self):
        """By name. A rule for each feeder's meters, or four for all meters, and one that counts the rows of each second."""
        windows = f"TUMBLE({STREAM}, {'ts' if self.is_measured else 'accepted_at'}, INTERVAL '1' SECOND)"
        if self.size == "many":
            filters = [f"feeder = {feeder}" for feeder in range(FEEDERS)]
        else:
            filters = [f"watts >= {least}" for least in range(4)]
        means = (
            f"SELECT meter, AVG(watts) AS mean FROM {windows} WHERE {{}} GROUP BY window_end, meter HAVING mean > 59900"
        )
        counter = f"SELECT COUNT(*) AS n FROM {windows} GROUP BY window_end"
        return {f"q{number}": means.format(where) for number, where in enumerate(filters)} | {COUNTER: counter}

    def sql(self):
        follows = _WATERMARKS[self.time]
        watermark = f", WATERMARK FOR ts AS {follows} - INTERVAL '{DELAY_MS} ms'" if follows else ""
        stream = f"{STREAM} (ts TIMESTAMP, meter BIGINT, feeder BIGINT, watts BIGINT{watermark})"
        queries = "".join(f"CREATE QUERY {name} AS {select};" for name, select in self.queries().items())
        return f"CREATE STREAM {stream} WITH (retention = '10 seconds');{queries}"
