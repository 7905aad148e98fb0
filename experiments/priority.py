#!/usr/bin/env python3
"""Floods a running cluster with routine reads, and counts what is refused of each stream.

usage: priority.py HOST:PORT [--flat]      With --flat every stream has normal priority, for comparison.
"""
import collections
import http.client
import json
import random
import sys
import threading
import time

SECONDS = 20
WARMUP_SECONDS = 8
# The stream, its priority, and its producers: how many, the rows in a request, and the pause after each.
LOAD = [("reads", "low", 24, 40_000, 0), ("voltages", "normal", 2, 5_000, 0.05), ("trips", "high", 1, 1, 0.02)]

address, flat = sys.argv[1], "--flat" in sys.argv
suffix = "_flat" if flat else ""
replies = collections.defaultdict(list)


def post(connection, path, body, headers):
    connection.request("POST", path, body, headers)
    reply = connection.getresponse()
    return reply.status, json.load(reply)


def define(stream, priority):
    sql = f"CREATE STREAM {stream} (meter BIGINT, kw DOUBLE) WITH (priority = '{priority}', retention = '1 second');"
    sql += f"""CREATE QUERY sum_{stream} AS SELECT meter, SUM(kw) FROM TUMBLE({stream}, accepted_at, INTERVAL '1' SECOND)
               GROUP BY window_end, meter HAVING SUM(kw) < 0"""
    status, reply = post(http.client.HTTPConnection(address), "/v1/sql", sql, {})
    assert status == 200, reply


def produce(stream, producer, body, pause, start):
    connection = http.client.HTTPConnection(address)
    sequence = 0
    while (sent := time.monotonic()) < start + SECONDS:
        headers = {"Content-Type": "text/csv", "Producer-Id": f"{producer}-{start}", "Producer-Seq": sequence}
        status, reply = post(connection, f"/v1/streams/{stream}/records", body, headers)
        sequence += 1
        if sent >= start:
            replies[stream].append((status, time.monotonic() - sent))
        time.sleep(pause or reply.get("error", {}).get("retry_after_ms", 0) / 1000)


def main():
    threads = []
    start = time.monotonic() + WARMUP_SECONDS
    for name, priority, producers, rows, pause in LOAD:
        define(name + suffix, "normal" if flat else priority)
        body = ("meter,kw\n" + "".join(f"{random.randrange(50_000)},{random.random():.3f}\n" for _ in range(rows))).encode()
        for number in range(producers):
            threads.append(threading.Thread(target=produce, args=(name + suffix, f"{name}{number}", body, pause, start)))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    for name, _, _, rows, _ in LOAD:
        seen = replies[name + suffix]
        waits = sorted(wait for status, wait in seen if status == 200) or [float("nan")]
        taken = sum(status == 200 for status, _ in seen)
        print(
            f"{name:9} refused {len(seen) - taken} of {len(seen)}; took {taken * rows // SECONDS} rows/s;"
            f" ack p99 {1000 * waits[int(0.99 * (len(waits) - 1))]:.0f} ms"
        )


main()
