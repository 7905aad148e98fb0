"""Times the client against a running cluster, which it finds as `millrace.connect` does. Usage: benchmark.py [ROWS]"""

import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import pandas

import millrace


def timed(what: str, count: int, work: Callable[[], object]) -> None:
    began, cpu_began = time.perf_counter(), time.process_time()
    work()
    seconds, cpu = time.perf_counter() - began, time.process_time() - cpu_began
    print(f"{what:28} {count / seconds:12,.0f} a second, {1e6 * cpu / count:8.1f} µs of CPU each")


def main(rows: int) -> None:
    name = f"timed_{uuid.uuid4().hex}"
    frame = pandas.DataFrame({"meter": range(rows), "kw": [n / 7 for n in range(rows)]})
    with millrace.connect() as cluster, tempfile.TemporaryDirectory() as folder:
        cluster.sql(f"CREATE STREAM {name} (meter INT, kw DOUBLE)")

        def append(count: int, waits: bool = False) -> None:
            with cluster.producer(name) as producer:
                for meter in range(count):
                    producer.append(meter=meter, kw=meter / 7)
                    if waits:
                        producer.flush()

        def extend() -> None:
            with cluster.producer(name) as producer:
                producer.extend(frame)

        timed("append, and flush each row", 200, lambda: append(200, waits=True))
        timed("append", rows, lambda: append(rows))
        timed("extend with a DataFrame", rows, extend)
        cluster.sql(f"CREATE QUERY {name}_rows AS SELECT meter, kw FROM {name}")
        append(rows)
        cluster.sql(f"DROP QUERY {name}_rows")
        subscription = cluster.subscribe(f"{name}_rows", cursor_file=Path(folder, "cursor"))
        timed("rows of a subscription", rows, lambda: sum(len(window.rows) for window in subscription))
        cluster.sql(f"DROP STREAM {name}")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 1_000_000)
