"""Clients that change what is live: the table's rows, a query's definition, and the stream's columns."""

import json

from .. import api, workload
from ..queries import QUERIES, REPLACEABLE
from .definers import Definer
from .producers import Request
from .run import GaveUp

_MOST_ADDED_COLUMNS = 100
_LONGER_THAN_ANY_WAIT_MS = 600_000


class TableKeeper:
    """The table's only writer, so that it knows what every node must show after each change."""

    def __init__(self, run):
        self._run = run
        self._table = workload.table_of(run.stream)
        self._path = f"/v1/tables/{self._table}/rows"
        self._definer = Definer(run)
        self._numbers = api.numberings(run.unique("keeper"))
        self._feeders = {}

    def step(self, random):
        run = self._run
        changes = {key: random.choice([None, *range(5)]) for key in random.sample(range(-20, 21), 4)}
        starts_at = random.choice([self._by_sql, self._by_ingest])(random, changes)
        self._feeders = {key: feeder for key, feeder in (self._feeders | changes).items() if feeder is not None}
        rows = sorted(self._feeders.items())
        run.recorder.write("table", starts_at=starts_at, rows=rows)
        read = api.read_lines(random.choice(run.urls), self._path)
        if read.status == 200:
            read.body = {"rows": sorted((row["small"], row["feeder"]) for row in read.body["lines"])}
        run.probe("tables", f"reading the table of {starts_at}", read, 200, body={"rows": rows})

    def _by_sql(self, random, changes):
        """`changes` maps a key to its new feeder, or to None to delete it."""

        def statement(key, feeder):
            if feeder is None:
                return f"DELETE FROM {self._table} WHERE small = {key}"
            if key in self._feeders:
                return f"UPDATE {self._table} SET feeder = {feeder} WHERE small = {key}"
            return f"INSERT INTO {self._table} VALUES ({key}, {feeder})"

        reply = self._definer.apply(random, "; ".join(statement(*change) for change in changes.items()))
        return reply.body["results"][0]["starts_at"]

    def _by_ingest(self, random, changes):
        body = workload.as_ndjson({"small": key, "feeder": to, "_deleted": to is None} for key, to in changes.items())
        headers = api.NDJSON | next(self._numbers)
        reply = self._run.final_reply(self._table, random, lambda url: api.call(url, "POST", self._path, body, headers))
        if reply.status != 200:
            raise GaveUp(f"a change to the table got {reply}")
        return reply.body["accepted_at"] + 1


def _marker_query(marker, when, slide, size):
    window = f"HOP({marker}, accepted_at, INTERVAL '{slide} ms', INTERVAL '{size} ms')"
    return f"CREATE QUERY {marker}_q AS SELECT COUNT(*) AS n_{when} FROM {window} GROUP BY window_end"


class Replacer:
    """Replaces one query again and again, each time once the last replacement has taken over.

    An outage can hide the tick of a handover, and the query may have no rows around it. So each request also replaces a
    marker with the same slides, whose old windows all hold a row. Its last old window ends at the handover.
    """

    def __init__(self, run):
        self._run = run
        self._definer = Definer(run)
        self._template = REPLACEABLE[0]

    def step(self, random):
        run = self._run
        name = run.replaced_query
        marker = self._create_marker(random, QUERIES[self._template].slide)
        self._template = random.choice([other for other in REPLACEABLE if other != self._template])
        query = QUERIES[self._template]
        texts = [query.create(name, run.stream), _marker_query(marker, "after", query.slide, query.size)]
        reply = self._definer.apply(random, ";".join(text.replace("CREATE", "CREATE OR REPLACE", 1) for text in texts))
        starts_at = reply.body["results"][0]["starts_at"]
        run.insist(f"{name} to take over", lambda: self._has_taken_over(random, query))
        done = api.now() + 100
        handover = run.insist(f"{marker}'s windows", lambda: self._last_old_end(random, marker, done))
        run.recorder.write(
            "replacement",
            name=name,
            template=self._template,
            stream=run.stream,
            starts_at=starts_at,
            done=done,
            handover=handover,
        )
        self._definer.apply(random, f"DROP QUERY {marker}_q; DROP STREAM {marker}")

    def _create_marker(self, random, slide):
        marker = self._run.unique("marker")
        query = _marker_query(marker, "before", slide, _LONGER_THAN_ANY_WAIT_MS)
        self._definer.apply(random, f"CREATE STREAM {marker} (k INT); {query}")
        path, headers = api.records_path(marker), api.CSV | api.numbered(marker, 0)
        self._run.final_reply(marker, random, lambda url: api.call(url, "POST", path, b"k\n1", headers))
        return marker

    def _last_old_end(self, random, marker, through):
        end = None
        with api.subscribe(random.choice(self._run.urls), {marker + "_q": 0}) as lines:
            for line in map(json.loads, lines) if lines.status == 200 else ():
                if "rows" in line and "n_before" in line["rows"][0]:
                    end = line["window_end"]
                elif line.get("progress", 0) >= through:
                    return end
        return None

    def _has_taken_over(self, random, query):
        run = self._run
        reply = api.sql(random.choice(run.urls), f"SHOW QUERIES LIKE '{run.replaced_query}'")
        shown = {}
        if reply.status == 200:
            listing = reply.body["results"][0]
            shown = dict(zip(listing["columns"], listing["rows"][0]))
            reply.body = {"window": [shown["slide_ms"], shown["size_ms"]]}
        run.probe("show", "showing the replacement", reply, 200, body={"window": [query.slide, query.size]})
        return shown and not shown["replacing"]


class Widener:
    """Adds a column to the busy stream. At once it sends values for it through one node, and reads one from another."""

    def __init__(self, run):
        self._run = run
        self._definer = Definer(run)
        self._numbers = api.numberings(run.unique("widener"))
        self._added = 0

    def step(self, random):
        if self._added == _MOST_ADDED_COLUMNS:
            return
        run = self._run
        self._added += 1
        column = f"added_{self._added}"
        self._definer.apply(random, f"ALTER STREAM {run.stream} ADD COLUMN {column} INT")
        request = Request(
            run, random, run.stream, "numbered", next(self._numbers), alter=lambda r: r.update({column: 7})
        )
        offset = request.deliver(random).body.get("first_offset", 0)
        read = api.read_lines(random.choice(run.urls), f"{request.path}?from={max(0, offset - 1)}&limit=2")
        if read.status == 200:
            read.body = {"values": [row.get(column, "missing") for row in read.body["lines"]]}
        if offset:
            run.probe("added_columns", f"reading {column} around {offset}", read, 200, body={"values": [None, 7]})
