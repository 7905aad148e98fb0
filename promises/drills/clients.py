"""The Java client, and psql."""

import re
import signal
import time
from pathlib import Path
from urllib.parse import urlsplit

from .. import api
from ..checks.evidence import unless
from ..limits.target import Target, accepted, equal
from .site import PATIENCE_S, beside, eventually, execute, exits, log_of

_SENDER = Path(__file__).parents[2] / "client/src/test/java/dev/millrace/client/OrderedSender.java"
_REQUESTS = 1000
# The numbers that a cluster remembers of one producer.
_REMEMBERED = 64


def java_producer(site):
    """P77."""
    with site.cluster() as cluster:
        target = Target(cluster.urls)
        jar = re.search(r"\S+/millrace\.jar", execute("ps", "-ww", "-o", "args=", "-p", cluster.nodes[0].pid).stdout)[0]
        sender = ["java", "-cp", jar, _SENDER, ",".join(cluster.urls)]

        def numbers(stream):
            return [row["n"] for row in log_of(target.url(), stream)]

        ordered = target.stream("n INT")
        with beside(*sender, ordered, "ordered", *range(_REQUESTS)) as sending:
            eventually("the first record", lambda: numbers(ordered) or sending.poll() is not None)
            cluster.leader().kill()
            cluster.start()
            _, said = sending.communicate(timeout=PATIENCE_S)
            yield equal(f"its exit, after saying {said!r}", sending.returncode, 0)
        yield equal("the log, through a kill", numbers(ordered), list(range(_REQUESTS)))
        for count in (_REMEMBERED, 3 * _REMEMBERED):
            rerun = target.stream("n INT")
            for _ in range(2):
                execute(*sender, rerun, f"rerun-{count}", *range(count))
                yield equal(f"the log, after a run of {count}", numbers(rerun), list(range(count)))
        yield exits(execute(*sender, target.stream("n INT"), "failing", 1, "oops", 3), 1, "Producer.close", "oops")


def postgres_reads(site):
    """P79."""
    with site.cluster() as cluster:
        target = Target(cluster.urls)
        text = """CREATE STREAM s (n INT); CREATE TABLE t (k INT PRIMARY KEY, v VARCHAR);
            CREATE QUERY q AS SELECT n FROM s; CREATE ALARM a ON s RAISE WHEN n < 0"""
        yield accepted(text, target.sql(text))
        for _ in range(20):
            target.supply("s", b"n\n" + b"".join(b"%d\n" % n for n in range(50_000)), api.CSV)
        psql = ["psql", "-XAt", "-v", "VERBOSITY=verbose", "-h", "127.0.0.1", "-p", urlsplit(target.url()).port]
        slow = "SELECT COUNT(*) FROM q WHERE " + " OR ".join(f"CAST(n AS VARCHAR) ~ '[0-9]*x{n}'" for n in range(300))
        yield exits(execute(*psql, "-c", "SET statement_timeout = 300", "-c", slow), 1, "57014")
        script = site.folder / "slow.sql"
        script.write_text(f"{slow};\n" * 50)
        # One of these reads is under way however quick they are.
        with beside(*psql, "-v", "ON_ERROR_STOP=1", "-f", script) as reading:
            time.sleep(2)
            reading.send_signal(signal.SIGINT)
            _, said = reading.communicate(timeout=PATIENCE_S)
            yield unless("57014" in said, lambda: f"a cancelled read ended with {said!r}")
        creates = "".join(f"CREATE QUERY many{n} AS SELECT n FROM s WHERE n = {n};" for n in range(1000))
        yield exits(execute(*psql, "-c", "SET statement_timeout = 1", "-c", creates), 0)
        yield equal(
            "queries, after a commit past its timeout",
            len(target.sql("SHOW QUERIES LIKE 'many%'").body["results"][0]["rows"]),
            1000,
        )
        for name, column in {
            "s": "n|integer",
            "t": "v|text",
            "q": "window_end|timestamp",
            "a": "since|timestamp",
        }.items():
            yield exits(execute(*psql, "-c", f"\\d {name}"), 0, column)


DRILLS = [java_producer, postgres_reads]
