#!/usr/bin/env python3
"""Creates a query, sends two readings, and prints the one that matches.

    examples/sags.py [URL]
"""
import json
import sys
import time
import uuid
from urllib.error import HTTPError
from urllib.request import Request, urlopen

url = sys.argv[1] if len(sys.argv) > 1 else "http://127.0.0.1:7400"


def post(path, content_type, body, headers=()):
    """Sends the same request again for as long as the node asks for that."""
    while True:
        try:
            return urlopen(Request(url + path, body.encode(), {"Content-Type": content_type, **dict(headers)}))
        except HTTPError as refusal:
            error = json.load(refusal)["error"]
            if not error["retryable"]:
                sys.exit(error["message"])
            time.sleep(error["retry_after_ms"] / 1000)


post("/v1/sql", "text/plain", """
    CREATE STREAM readings (meter_id BIGINT, feeder_id INT, kw DOUBLE, voltage DOUBLE);
    CREATE QUERY python_sags AS SELECT meter_id, voltage FROM readings WHERE voltage < 207""").close()

readings = [
    {"meter_id": 1, "feeder_id": 17, "kw": 2.5, "voltage": 230.1},
    {"meter_id": 2, "feeder_id": 17, "kw": 3.1, "voltage": 198.4},
]
# With these headers it counts once, so it can also be sent again if no reply comes.
number = {"Producer-Id": str(uuid.uuid4()), "Producer-Seq": "0"}
post("/v1/streams/readings/records", "application/x-ndjson", "\n".join(map(json.dumps, readings)), number).close()

# To resume on any node, give the last "window_end" or "progress" as "after". docs/http.md has the rest of a cursor.
cursors = {"queries": [{"name": "python_sags", "after": 0}]}
with post("/v1/subscribe", "application/json", json.dumps(cursors)) as lines:
    for line in map(json.loads, lines):
        if "error" in line:
            sys.exit(line["error"]["message"])
        if "short" in line or "lost" in line:
            print("Results may lack rows:", line, file=sys.stderr)
        if "rows" in line:
            print(line["rows"])
            break
