#!/usr/bin/env python3
"""Loads 2M rows into a table that 10,000 queries join, then wipes a node, and checks and times a joined alert throughout.

usage: table_load.py EMPTY_DIR PORT      It starts and stops a cluster of three nodes there.
"""
import http.client
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

METERS = 2_000_000
MILLRACE = pathlib.Path(__file__).resolve().parent.parent / "millrace"
folder, port = pathlib.Path(sys.argv[1]), sys.argv[2]
alerts, statuses, finished = [], [], threading.Event()


def millrace(*arguments):
    subprocess.run([MILLRACE, *arguments], check=True, stdout=subprocess.DEVNULL)


def start():
    millrace("cluster", "start", "--dir", folder / "cluster", "--port", port)


def nodes():
    return json.loads((folder / "cluster/cluster.json").read_text())["nodes"]


def call(url, method, path, body=None):
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    connection.request(method, path, body, {"Content-Type": "text/csv" if path.endswith("records") else "text/plain"})
    return connection.getresponse()


def follow(url):
    for line in call(url, "POST", "/v1/subscribe", '{"queries": [{"name": "probe", "after": 0}]}'):
        window = json.loads(line)
        alerts.extend((window["window_start"], time.time() * 1000 - window["window_end"], row) for row in window.get("rows", []))
        if finished.is_set():
            return


def produce(url):
    while not finished.wait(0.03):
        rows = "".join(f"{random.randrange(METERS)},{1 if row else -1}\n" for row in range(1000))
        try:
            statuses.append(call(url, "POST", "/v1/streams/r/records", "meter_id,kw\n" + rows).status)
        except OSError:
            pass  # The node that is being wiped.


def measure(name, action):
    """Returns when the action ended."""
    began, sent = time.time() * 1000, len(statuses)
    action()
    ended = time.time() * 1000
    time.sleep(1.5)
    delays = sorted(delay for at, delay, _ in alerts if began <= at < ended)
    refused = sum(status != 200 for status in statuses[sent:])
    print(f"{name}: {(ended - began) / 1000:.1f} s; delay median {delays[len(delays) // 2]:.0f} ms, worst {delays[-1]:.0f} ms; {refused} not taken")
    return ended


def live_heap_mb():
    return int(subprocess.check_output(["jcmd", str(nodes()[0]["pid"]), "GC.class_histogram"]).split()[-1]) // 10**6


def wipe_a_node():
    os.kill(nodes()[2]["pid"], signal.SIGKILL)
    time.sleep(0.5)
    shutil.rmtree(nodes()[2]["data_dir"])
    start()


def run(urls):
    sql = """CREATE STREAM r (meter_id BIGINT, kw DOUBLE);
        CREATE TABLE meters (meter_id BIGINT PRIMARY KEY, feeder_id INT, substation_id INT, region INT) WITH (retention = '1 second');
        CREATE QUERY probe AS SELECT meter_id, feeder_id FROM r LEFT JOIN meters USING (meter_id) WHERE kw < 0;"""
    for feeder in range(10_000):
        sql += f"""CREATE QUERY f{feeder} AS SELECT SUM(kw) FROM TUMBLE(r, accepted_at, INTERVAL '1' SECOND)
            JOIN meters USING (meter_id) WHERE feeder_id = {feeder} GROUP BY window_end;"""
    assert call(urls[0], "POST", "/v1/sql", sql).status == 200
    heap = live_heap_mb()
    for task, url in [(follow, urls[0]), (produce, urls[0]), (produce, urls[2])]:
        threading.Thread(target=task, args=(url,), daemon=True).start()
    time.sleep(10)
    loaded = measure("loading", lambda: millrace("ingest", "--url", urls[1], "meters", folder / "meters.csv"))
    measure("loaded", lambda: time.sleep(10))
    print(f"the table takes {live_heap_mb() - heap} MB of a node's heap")
    while call(urls[0], "GET", "/v1/streams/meters/records?limit=1").status != 410:
        time.sleep(1)
    measure("a node returns with an empty disk", wipe_a_node)
    time.sleep(4)
    finished.set()
    rows = [row for at, _, row in alerts if at > loaded]
    print(f"{sum(row['feeder_id'] != row['meter_id'] // 200 for row in rows)} of {len(rows)} alerts had the wrong feeder")


with open(folder / "meters.csv", "w") as file:
    file.write("meter_id,feeder_id,substation_id,region\n")
    file.writelines(f"{meter},{meter // 200},{meter // 1000},{meter // 50_000}\n" for meter in range(METERS))
try:
    start()
    run([node["url"] for node in nodes()])
finally:
    millrace("cluster", "stop", "--dir", folder / "cluster")
