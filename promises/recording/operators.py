"""An operator who handles an alarm, and a user who creates thousands of queries at once."""

import json
import time
from dataclasses import replace

from .. import api
from . import readers
from .definers import Definer

_STEPS = 40
_KEYS = 4
_QUERIES = 3000
_TIMEOUT_S = 15
# Keys that raise nothing, but are enough to split the alarm off its shard.
_CROWD = "k,v\n" + "".join(f"{k},0\n" for k in range(_KEYS, 400_000))


def handle_alarm(run, random):
    """One step at a time, each followed by a look at what is raised."""
    definer = Definer(run)
    stream, name = run.unique("handled"), run.unique("alarm")
    numbers = api.numberings(stream)

    def define(limit):
        return f"CREATE OR REPLACE ALARM {name} ON {stream} PER k RAISE WHEN v > {limit}"

    def send(body, media_type):
        request = (api.records_path(stream), body, media_type | next(numbers), _TIMEOUT_S)
        return run.final_reply(stream, random, lambda url: api.call(url, "POST", *request))

    def act(verb, key, value):
        if verb == "reading":
            return send(json.dumps({"k": key, "v": value}), api.NDJSON)
        order = f"{verb} ALARM {name} WHERE k <= {key}" + (f" FOR {value % 2} HOURS" if verb == "SHELVE" else "")
        return definer.apply(random, define(value) if verb == "REPLACE" else order)

    definer.apply(random, f"CREATE STREAM {stream} (k INT, v INT); {define(4)}")
    is_crowded = random.random() < 0.3
    steps = []
    for _ in range(_STEPS):
        verb = random.choice(["reading"] * 5 + ["ACKNOWLEDGE", "SHELVE", "CLEAR", "REPLACE"])
        step = {"verb": verb, "key": random.randrange(_KEYS), "value": random.randrange(10)}
        act(**step)
        if is_crowded and random.random() < 0.1:
            send(_CROWD, api.CSV)
        if random.random() < 0.6:
            look = run.final_reply(name, random, lambda url: api.read_lines(url, f"/v1/alarms?query={name}", 5))
            step["raised"] = look.body["lines"][0]["raised"]
        steps.append(step)
        run.stopping.wait(random.choice([0, 0, 0.3]))
    lines = readers.results(run, random, [name], api.now() + 1000)
    changes = [row for line in lines for row in line["rows"]]
    run.recorder.write(
        "handling", name=name, split=name in readers.heavy_queries(run, random), limit=4, steps=steps, changes=changes
    )
    definer.apply(random, f"DROP STREAM {stream} CASCADE")


def create_many(run, random):
    """The request is long enough to be applied in instalments. It is seen through, or is bound to fail, or is given up."""
    definer = Definer(run)
    stream = run.unique("many")
    names = [f"{stream}q{number}" for number in range(_QUERIES)]
    text = ";".join(f"CREATE QUERY {name} AS SELECT k FROM {stream} WHERE k = {k}" for k, name in enumerate(names))
    definer.apply(random, f"CREATE STREAM {stream} (k INT)")

    def listed():
        return run.final_reply(stream, random, lambda url: api.sql(url, f"SHOW QUERIES LIKE '{stream}q%'"))

    def count(reply):
        return len(reply.body["results"][0]["rows"])

    def probe(what, reply, found, wanted):
        run.probe("long_requests", f"{what} of {stream}", replace(reply, body={"n": found}), 200, body={"n": wanted})

    fate = random.choice(["applied", "refused", "given up"])
    if fate == "refused":
        refused = definer.execute(random, f"{text}; CREATE STREAM {stream} (other INT)", _TIMEOUT_S)
        run.probe("long_requests", f"the clash in {stream}", refused, 409, "name_in_use")
        probe("the refused queries", reply := listed(), count(reply), 0)
    elif fate == "given up":
        api.sql(random.choice(run.urls), text, timeout=random.uniform(0.05, 0.5))
        time.sleep(1)
        if count(listed()):
            run.insist(f"the rest of the queries of {stream}", lambda: count(listed()) == _QUERIES)
    else:
        definer.apply(random, text, _TIMEOUT_S)
        body = "k\n" + "".join(f"{k}\n" for k in range(_QUERIES))
        request = (api.records_path(stream), body, api.CSV | api.numbered(stream, 0))
        ack = run.final_reply(stream, random, lambda url: api.call(url, "POST", *request))
        lines = readers.results(run, random, names, ack.body["accepted_at"] + 1)
        right = {line["query"] for line in lines if line.get("rows") == [{"k": int(line["query"].rsplit("q")[-1])}]}
        probe("the results", ack, [len(lines), len(right)], [_QUERIES, _QUERIES])
    definer.apply(random, f"DROP STREAM {stream} CASCADE")
