"""A client whose queries outgrow their shards while nodes fail. It reads them, and then purges them."""

import json

from .. import api, heavy
from . import readers
from .definers import Definer

_BODIES = 4
_TIMEOUT_S = 15
_UNREAD_COPIES = 4


def use_heavily(run, random):
    """Copies that nobody reads add to the weight."""
    definer = Definer(run)
    stream = run.unique("heavy")
    names = [f"{stream}_{place}" for place in range(len(heavy.HEAVY) * (1 + _UNREAD_COPIES))]
    definer.apply(random, f"CREATE STREAM {stream} (meter BIGINT)")
    selects = (query.select(stream) for query in heavy.HEAVY * (1 + _UNREAD_COPIES))
    definer.apply(random, ";".join(f"CREATE QUERY {name} AS {select}" for name, select in zip(names, selects)))
    copies = {f"{names[place]}_copy": names[place] for place in heavy.COPIED}
    definer.apply(random, ";".join(f"CREATE QUERY {copy} AS SELECT * FROM {name}" for copy, name in copies.items()))
    times = [_send(run, random, stream, body) for body in range(_BODIES)]
    heard = {name: [] for name in [*names[: len(heavy.HEAVY)], *copies]}
    until = times[-1] + max(query.size for query in heavy.HEAVY)
    run.insist(f"the results of {stream}", lambda: read_windows(random.choice(run.urls), heard, until, random))
    run.recorder.write("heavy", times=times, heard=heard, split=readers.heavy_queries(run, random))
    _purge(run, random, definer, stream, [*names, *copies])


def _send(run, random, stream, body):
    run.stopping.wait(random.uniform(0, 1.5))
    request = (api.records_path(stream), heavy.as_csv(body), api.CSV | api.numbered(stream, body), _TIMEOUT_S)
    return run.final_reply(stream, random, lambda url: api.call(url, "POST", *request)).body["accepted_at"]


def read_windows(url, heard, until, random):
    """Leaves after any window. Says whether it got to the end, or to an error of a query's own."""
    cursors = {name: windows[-1][0] if windows else 0 for name, windows in heard.items()}
    with api.subscribe(url, cursors, _TIMEOUT_S) as lines:
        for text in lines if lines.status == 200 else ():
            line, rows = api.without_rows(text)
            if rows:
                heard[line["query"]].append([line["window_end"], heavy.digest(rows)])
                if random.random() < 0.1:
                    return False
            elif "query" in line:
                heard[line["query"]].append([until, json.dumps(line)])
                return True
            elif line.get("progress", 0) >= until:
                return True
            elif api.now() > lines.sent + _TIMEOUT_S * 1000:
                return False
    return False


def _purge(run, random, definer, stream, names):
    definer.apply(random, f"DROP STREAM {stream} CASCADE")
    definer.apply(random, ";".join(f"PURGE QUERY {name}" for name in names))

    def subscribe(url):
        with api.subscribe(url, {names[0]: 0}) as lines:
            return api.Reply(200, lines.sent, api.now()) if lines.status == 200 else lines.whole()

    reply = run.final_reply(stream, random, subscribe)
    run.probe("purged_results", f"subscribing to {names[0]}", reply, 410, "past_retention")
