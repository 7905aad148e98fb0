"""Queries that start in the past, beside a twin that was there all along."""

import shutil
import time

from .. import api, postgres
from ..limits.target import Target, accepted, equal
from ..local import LocalCluster
from .site import command, eventually, exits, results, run_section, status_of
from .steady import Steady

_SECONDS = """AS SELECT COUNT(*) AS n, SUM(n) AS total
    FROM TUMBLE(steady, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end"""


def _create(name):
    return f"CREATE QUERY {name} WITH (backfill = '1 hour') {_SECONDS}"


def _windows(url, name, through):
    lines = results(url, name, through, after_faults=True)
    return [line | {"query": ""} for line in lines if line.get("window_end", through + 1) <= through]


def _equals_its_twin(url, name, through):
    """The twin began with the stream, so only its first window is partial."""
    twin = [{key: value for key, value in line.items() if key != "partial"} for line in _windows(url, "seconds", through)]
    return equal(f"{name} on {url}", _windows(url, name, through), twin)


def backfill(site):
    """P115 and P118. One is created by each protocol, and the leader is killed. Then the site is lost and restored."""
    vault = site.folder / "vault"
    names = ("by_http", "by_postgres", "by_command")
    with site.cluster() as cluster, Steady(cluster) as load:
        time.sleep(25)
        leader = cluster.leader()
        url = next(each for each in cluster.urls if each != leader.url)
        yield exits(command("sql", _create("by_command"), "--url", url), 0)
        postgres.select(url, _create("by_postgres"), 30)
        yield accepted("a backfill", Target([url]).sql(_create("by_http")))
        leader.kill()
        yield exits(command("backup", "--to", vault, "--url", url), 0)
        load.await_more()
        for name in names:
            yield _equals_its_twin(url, name, api.now())
    shutil.rmtree(cluster.folder)
    with LocalCluster(site.folder / "new", 2, site.port + 10, False, flags=("--restore-from", vault)) as restored:
        yield accepted("a backfill after a restore", Target(restored.urls).sql(_create("afterwards")))
        for name in (*names, "afterwards"):
            yield _equals_its_twin(restored.urls[0], name, api.now())


def altered_retention(site):
    """P116 and P117, on a secure cluster."""
    with site.cluster(secure=True) as cluster:
        url = cluster.urls[0]
        token = api.call(url, "POST", "/v1/tokens", b'{"name": "ann", "user": "ann", "roles": ["define"]}').body["token"]

        def as_ann(text):
            return api.sql(url, text, api.bearer(token), 30)

        for stream in ("kept", "brief"):
            yield accepted(stream, as_ann(f"CREATE STREAM {stream} (n BIGINT) WITH (retention = '10 seconds')"))
            yield accepted("a record", api.call(url, "POST", api.records_path(stream), b'{"n": 1}', api.NDJSON, 30))
        yield accepted("a longer retention", as_ann("ALTER STREAM kept SET (retention = '8 days')"))
        yield equal("a shorter one without admin", as_ann("ALTER STREAM kept SET (retention = '1 day')").status, 403)
        eventually("the other stream's record to expire", lambda: api.read_lines(url, api.records_path("brief")).status == 410)
        postgres.select(url, "ALTER STREAM brief SET (retention = '8 days')", 30)
        cluster.stop()
        cluster.start()

        text = "CREATE QUERY q WITH (backfill = '1 hour') AS SELECT n FROM "
        yield exits(command("sql", text + "brief", "--url", url), 1, "can go back at most", "past its retention")
        yield accepted("a backfill", as_ann(text + "kept"))
        yield equal("its rows", [line["rows"] for line in _windows(url, "q", api.now())], [[{"n": 1}]])
        yield equal("the problems", status_of(url)["problems"], [])
        yield exits(command("sql", "ALTER STREAM kept SET (retention = '1 second')", "--url", url), 0)
        eventually("the record to expire", lambda: api.read_lines(url, api.records_path("kept")).status == 410)


def backfill_example(site):
    """P115. The manual's commands as they are written."""
    with site.cluster():
        yield exits(run_section(site, "docs/backfill.md", "An example"), 0, "raised")


DRILLS = [backfill, altered_retention, backfill_example]
