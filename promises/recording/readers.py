"""Subscribers, readers of the log, and a pulse that tells whether a node answers at all."""

import json
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict
from multiprocessing import get_context
from typing import NamedTuple

from .. import api, workload
from .cursors import Cursors, from_start

SILENCE_S = 3


class Goal(NamedTuple):
    """The `progress` and the `notice_progress` that a reader waits for."""

    windows: int
    notices: int = 0


def _listen(url, cursors, rest, seconds, until):
    """Does nothing but note when each line comes."""
    heard = []
    with api.subscribe(url, cursors, SILENCE_S, rest) as lines:
        error = None if lines.status == 200 else lines.whole().error
        for text in lines if lines.status == 200 else ():
            heard.append((api.now(), text))
            if api.now() > lines.sent + seconds * 1000 or until and _has_reached(json.loads(text), until):
                break
        return heard, dict(sent=lines.sent, got=api.now(), status=lines.status, error=error, ending=lines.ending)


def _has_reached(line, until):
    """No window waits for a notice, so `until` is a time for each."""
    return line.get("progress", 0) >= until.windows and line.get("notice_progress", until.notices) >= until.notices


def _listen_apart(*arguments):
    """In a process of its own. Among the checker's busy threads it would take lines in bursts."""
    with ProcessPoolExecutor(1, get_context("spawn")) as process:
        return process.submit(_listen, *arguments).result()


def follow(run, url, cursors, purpose, seconds, until=None, listen=_listen):
    """Subscribes for that long, or until it reaches the goal `until`. Moves `cursors` on, and says if it got there."""
    asked, rest = dict(cursors), cursors.rest
    heard, outcome = listen(url, asked, rest, seconds, until)
    seen = []
    line = {}
    for time, text in heard:
        number, line = run.recorder.intern(text)
        seen.append((time, number))
        cursors.advance(line)
    run.recorder.write("subscription", node=url, purpose=purpose, cursors=asked, rest=rest, lines=seen, **outcome)
    return until is not None and _has_reached(line, until)


def results(run, random, names, until):
    """Gives the queries' own lines, less routine notices, from their start until progress reaches `until`."""
    return [line for line in read_afresh(run, random, names, Goal(until)) if not api.is_routine_notice(line, after_faults=True)]


def read_afresh(run, random, names, until):
    """Gives the queries' lines and notices from their start, through any faults."""
    cursors = from_start(names)
    lines = []
    run.insist(f"the results of {names[0]}", lambda: gather(random.choice(run.urls), cursors, lines, 3, until))
    return lines


def gather(url, cursors, lines, seconds, until=None):
    """Like `follow`, but adds the queries' lines and notices to a list. A query that has ended has got there."""
    heard, _ = _listen(url, dict(cursors), cursors.rest, seconds, until)
    for line in (json.loads(text) for _, text in heard):
        cursors.advance(line)
        if "query" in line or "short" in line:
            lines.append(line)
    ended = {line["query"] for line in lines if "ends_at" in line or "error" in line}
    return until is not None and all(name in ended or cursors.has_reached(name, *until) for name in cursors)


def heavy_queries(run, random):
    status = run.final_reply("status", random, lambda url: api.call(url, "GET", "/v1/status"))
    return [entry["query"] for entry in status.body["heavy_queries"]]


def steady_subscriber(run, url):
    """Stays on one node, to see what that node says when things go wrong."""
    cursors = Cursors(dict.fromkeys(run.standing[2:5]))
    return lambda random: follow(run, url, cursors, "steady", 15, listen=_listen_apart)


def hopping_subscriber(run, names):
    """Leaves at any line, and resumes on any node."""
    cursors = from_start(names)
    return lambda random: follow(run, random.choice(run.urls), cursors, "hopping", random.uniform(0, 2))


def visit(run, random):
    """Looks at a few queries, live or dropped, from now, from their start or from any time."""
    names = random.sample(run.standing, 1) + run.churned[-3:]
    past = {name: random.choice([0, random.randint(run.began, api.now())]) for name in names}
    cursors = Cursors(random.choice([dict.fromkeys(names), past]))
    follow(run, random.choice(run.urls), cursors, "visit", random.uniform(0.2, 2))


def visit_brief_results(run, random):
    after = api.now() - random.choice([1, 1, 2, 5, 20]) * random.randint(0, workload.BRIEF_RETENTION_MS)
    follow(run, random.choice(run.urls), Cursors({run.brief_query: after}), "brief", 0.5)


def read_log(run, url, stream, start, limit=None):
    """Says whether it got a final answer."""
    path = f"{api.records_path(stream)}?from={start}" + (f"&limit={limit}" if limit else "")
    records = []
    with api.Lines(url, "GET", path, timeout=15 if limit is None else SILENCE_S) as lines:
        error = None if lines.status == 200 else lines.whole().error
        for text in lines if lines.status == 200 else ():
            row = json.loads(text)
            if "_offset" in row:
                records.append(
                    (row["_offset"], row["accepted_at"], row["request"], row["row_no"], workload.digest(row))
                )
            else:
                error = row["error"]
        run.recorder.write(
            "log",
            node=url,
            stream=stream,
            start=start,
            limit=limit,
            sent=lines.sent,
            got=api.now(),
            status=lines.status,
            error=error,
            records=records,
            ending=lines.ending,
        )
    return lines.ending == "complete" and error is None


def sample_log(run, random):
    stream = random.choice([run.stream, run.brief_stream])
    newest = run.acked_offsets[stream]
    read_log(run, random.choice(run.urls), stream, random.choice([newest, random.randint(0, newest)]), limit=200)


def ask_raised(run, random):
    name = random.choice(run.alarms)
    url = random.choice(run.urls)
    reply = api.read_lines(url, f"/v1/alarms?query={name}", timeout=5)
    if reply.is_final:
        run.recorder.write("raised", node=url, name=name, **asdict(reply))


def read_all(run, kind, url, path):
    """Says whether it got a final answer."""
    reply = api.read_lines(url, path, timeout=15)
    if reply.is_final:
        run.recorder.write(kind, node=url, **asdict(reply))
    return reply.is_final


def take_pulse(run, url):
    reply = api.call(url, "GET", "/v1/ready", timeout=1)
    run.recorder.write("pulse", node=url, sent=reply.sent, got=reply.got, status=reply.status)


def read_clock(run, random):
    reply = api.call(random.choice(run.urls), "GET", "/v1/status", timeout=1)
    if reply.status == 200:
        told = {name: reply.body[name] for name in ("time", "term", "problems")}
        run.recorder.write("clock", sent=reply.sent, got=reply.got, **told)
