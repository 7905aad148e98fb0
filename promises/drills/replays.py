"""History, by way of `run`, of `ingest` and of small requests."""

import itertools
import json
from collections import defaultdict
from datetime import datetime, timedelta, timezone
from zoneinfo import ZoneInfo

from .. import api
from ..limits.target import Target, accepted, equal
from .site import command, exits, log_of, require, results, status_of

_START = int(datetime(2018, 1, 1, tzinfo=timezone.utc).timestamp()) * 1000
_QUARTER_MS = 900_000
_DAY_MS = 86_400_000

_STREAM = "CREATE STREAM {0} (ts TIMESTAMP, meter INT, kw DOUBLE, reg BIGINT, WATERMARK FOR ts AS ts);"
_QUERIES = {
    "sums": """SELECT meter, SUM(kw) AS kw, MEDIAN(kw) AS mid
        FROM TUMBLE({0}, ts, INTERVAL '1' MINUTE) GROUP BY window_end, meter""",
    "means": """SELECT AVG(kw) AS kw, COUNT(DISTINCT meter) AS n
        FROM HOP({0}, ts, INTERVAL '20 s', INTERVAL '90 s') GROUP BY window_end""",
    "so_far": "SELECT MAX(kw) AS kw FROM CUMULATE({0}, ts, INTERVAL '1 m', INTERVAL '5 m') GROUP BY window_end",
    "visits": """SELECT meter, window_start AS began, COUNT(*) AS n
        FROM SESSION({0}, ts, INTERVAL '15 s') GROUP BY window_start, window_end, meter""",
    "used": """SELECT meter, INCREASE(reg) AS wh, TIME_WEIGHTED_AVG(kw) AS kw
        FROM TUMBLE({0}, ts, INTERVAL '2 m') GROUP BY window_end, meter""",
    "steps": "SELECT meter, kw - LAG(kw) OVER (PARTITION BY meter ORDER BY ts) AS step FROM {0}",
    "totals": "SELECT SUM(kw) AS kw FROM {0}_sums GROUP BY window_end",
}
_ALARM = "CREATE ALARM {0}_high ON {0} PER meter RAISE WHEN kw > 5 FOR 10 SECONDS CLEAR WHEN kw < 2;"

# Each window's arguments, and the period that a local time is in.
_PERIODS = {
    "INTERVAL '1' DAY": lambda local: local.date(),
    "INTERVAL '1' DAY, INTERVAL '6' HOUR": lambda local: (local - timedelta(hours=6)).date(),
    "INTERVAL '1' DAY, INTERVAL '150' MINUTE": lambda local: (local - timedelta(minutes=150)).date(),
    "INTERVAL '1' WEEK, INTERVAL '4' DAY": lambda local: local.isocalendar()[:2],
    "INTERVAL '1' MONTH": lambda local: (local.year, local.month),
}
_ZONES = ["Europe/Paris", "America/Chicago", "America/Sao_Paulo", "Australia/Lord_Howe", "Asia/Kathmandu"]


def _definitions(stream):
    queries = "".join(f"CREATE QUERY {stream}_{name} AS {select};" for name, select in _QUERIES.items())
    return (_STREAM + queries + _ALARM).format(stream)


def _csv(header, rows):
    return "".join(f"{','.join(map(str, row))}\n" for row in [[header], *rows])


def _run(site, definitions, records):
    """The lines of each query, by its name."""
    done = command("run", site.file("run.sql", definitions), records, "--json")
    require(exits(done, 0))
    lines = defaultdict(list)
    for line in map(json.loads, done.stdout.splitlines()):
        lines[line["query"]].append(line)
    return lines


def _windows(lines, through):
    return [line | {"query": None} for line in lines if line["window_end"] <= through]


def _changes(lines):
    """An alarm's lines are in the log's time, so only its rows can be compared."""
    return sorted((row for line in lines for row in line["rows"]), key=lambda row: row["meter"])


def one_answer_by_every_way(site):
    """P61, P75 and P76."""
    random = site.random
    stamps = sorted(random.sample(range(_START, _START + 1_800_000), 3000))
    rows = [(ts, random.randrange(12), round(random.uniform(0, 10), 3), n * 7) for n, ts in enumerate(stamps)]
    rows.append((stamps[-1] + 50_000, 99, 0.0, 0))
    through = stamps[-1]
    header = "ts,meter,kw,reg"
    shuffled = site.file("history.csv", _csv(header, random.sample(rows, len(rows))))
    wanted = _run(site, _definitions("alone"), shuffled)
    with site.cluster() as cluster:
        target = Target(cluster.urls)
        yield accepted("the definitions", target.sql(_definitions("filed") + _definitions("live")))
        yield exits(command("ingest", "filed", shuffled, "--url", target.url()), 0)
        cuts = [0, *sorted(random.sample(range(1, len(rows)), 200)), len(rows)]
        for start, end in itertools.pairwise(cuts):
            target.supply("live", _csv(header, rows[start:end]).encode(), api.CSV)
        for stream in ("filed", "live"):
            for name in _QUERIES:
                lines = results(target.url(), f"{stream}_{name}", through)
                yield _same(f"{stream}_{name}", _windows(lines, through), _windows(wanted[f"alone_{name}"], through))
            lines = results(target.url(), f"{stream}_high", api.now() + 1000)
            yield _same(f"{stream}_high", _changes(lines), _changes(wanted["alone_high"]))
        old = site.file("old.csv", _csv(header, rows[:5]))
        yield exits(command("ingest", "filed", old, "--url", target.url()), 1, "--allow-late")
        yield equal("records, after a late file was refused", len(log_of(target.url(), "filed")), len(rows))
        yield exits(command("ingest", "filed", old, "--allow-late", "--url", target.url()), 0)
        yield equal("late records", len(log_of(target.url(), "filed_late")), 5)
        target.supply("live", _csv(header, [(through + 2 * _DAY_MS, 1, 0.0, 0)]).encode(), api.CSV)
        reply = target.ingest("live", _csv(header, [(through + 60_000, 1, 0.0, 0)]).encode(), api.CSV)
        yield equal("late rows after a stamp past max_jump", reply.body.get("late"), 0)


def _same(what, got, wanted):
    require(not wanted and f"{what} should have given something")
    differences = (equal(f"{what}, line {n}", *pair) for n, pair in enumerate(itertools.zip_longest(got, wanted)))
    return next(filter(None, differences), None)


def calendars(site):
    """P73. A year with a record at every quarter of an hour, so each window begins at its first record."""
    stamps = range(_START, _START + 400 * _DAY_MS, _QUARTER_MS)
    records = site.file("year.csv", _csv("ts", ([ts] for ts in stamps)))
    cases = {f"c{n}": case for n, case in enumerate(itertools.product(_PERIODS, _ZONES))}
    definitions = "CREATE STREAM year (ts TIMESTAMP, WATERMARK FOR ts AS ts);" + "".join(
        f"CREATE QUERY {name} AS SELECT COUNT(*) AS n FROM TUMBLE(year, ts, {period}, '{zone}') GROUP BY window_end;"
        for name, (period, zone) in cases.items()
    )
    ran = _run(site, definitions, records)
    with site.cluster() as cluster:
        target = Target(cluster.urls)
        yield accepted("the definitions", target.sql(definitions))
        yield exits(command("ingest", "year", records, "--url", target.url()), 0)
        for name, (period, zone) in cases.items():
            starts = _starts(stamps, _PERIODS[period], ZoneInfo(zone))[1:]
            wanted = [(start, end, (end - start) // _QUARTER_MS) for start, end in itertools.pairwise(starts)]
            for lines in (ran[name], results(target.url(), name, starts[-1])):
                got = [(line["window_start"], line["window_end"], line["rows"][0]["n"]) for line in lines]
                yield _same(f"{period} in {zone}", [each for each in got if starts[0] < each[1] <= starts[-1]], wanted)


def _starts(stamps, period_of, zone):
    """A period ends when the local time first reaches its end."""
    locals_ = (datetime.fromtimestamp(ts // 1000, zone).replace(tzinfo=None) for ts in stamps)
    firsts = {}
    for ts, local in zip(stamps, itertools.accumulate(locals_, max)):
        firsts.setdefault(period_of(local), ts)
    return list(firsts.values())


def careful_runs(site):
    """P81."""
    definitions = site.file(
        "notes.sql", "CREATE STREAM notes (n INT, note VARCHAR); CREATE QUERY q AS SELECT note FROM notes"
    )
    bad = site.file("bad.csv", _csv("n,note", [*((n, "x") for n in range(500_000)), ("oops", "x")]))
    done = command("run", definitions, bad)
    yield exits(done, 1, "line 500002")
    yield equal("what was written before the bad record was found", done.stdout, "")
    formulas = ["=1+1", "+1+1", "-1+1", "@SUM(A1)"]
    done = command("run", definitions, site.file("formulas.csv", _csv("n,note", enumerate(formulas))), "--as", "csv")
    yield exits(done, 0, *(f"'{formula}" for formula in formulas))


def counted_faults(site):
    """P84."""
    with site.cluster() as cluster:
        target = Target(cluster.urls)
        stream = target.stream("n BIGINT")
        query = target.query(f"SELECT 6 / n AS quotient FROM {stream}")
        last = target.supply(stream, b"n\n0\n3\n0\n", api.CSV)
        rows = results(target.url(), query, last + 1)[0]["rows"]
        yield equal("the quotients", [row["quotient"] for row in rows], [None, 2, None])
        cluster.await_status("the faults to be counted", lambda status: status["arithmetic_faults"])
        yield equal("the faults", status_of(target.url())["arithmetic_faults"], [{"query": query, "count": 2}])


DRILLS = [one_answer_by_every_way, calendars, careful_runs, counted_faults]
