"""People with psql and the command line. What they read is written down as a subscription, and judged as one.

Its last line is a `progress` of our own making: the time up to which the tool must have given every window.
"""

import json
import subprocess
from contextlib import suppress
from itertools import groupby

from .. import api, postgres
from ..local import MILLRACE
from .definers import Definer

_TEMPLATES = ["echo", "joined", "by_label", "sliding", "shifted", "held"]
_UNAVAILABLE = "57P03"
COULD_NOT_REACH = 3
_FILE_ROWS = 3000


def write_down(run, purpose, node, sent, cursors, lines, through, rest=None, notices_through=0):
    texts = map(json.dumps, [*lines, {"progress": through, "notice_progress": notices_through}])
    run.recorder.write(
        "subscription",
        node=node,
        purpose=purpose,
        cursors=cursors,
        rest=rest or {},
        sent=sent,
        got=api.now(),
        status=200,
        error=None,
        lines=[(api.now(), run.recorder.intern(text)[0]) for text in texts],
        ending="complete",
    )


def select(run, random):
    """The answer must have every window that had closed by the newest ack."""
    name, url = run.prefix + random.choice(_TEMPLATES), random.choice(run.urls)
    sent, through = api.now(), run.acked_through
    after = sent - random.randint(0, 10_000)
    rows = try_select(url, f"SELECT * FROM {name} WHERE window_end > {after}")
    if rows is not None:
        write_down(run, "SELECT", url, sent, {name: after}, _as_lines(name, rows), through)


def try_select(url, text):
    """Gives None if the node is down, or says that it is not getting through."""
    try:
        return postgres.select(url, text, timeout=3)
    except OSError:
        return None
    except postgres.Refused as refusal:
        if refusal.args[0] == _UNAVAILABLE:
            return None
        raise


def _as_lines(name, rows):
    def take_head(row):
        head = {column: row.pop(column) for column in ("window_start", "window_end", "partial", "gap")}
        return {column: value for column, value in head.items() if value is not False}

    return [{"query": name} | head | {"rows": list(members)} for head, members in groupby(rows, take_head)]


def run_until_killed(run, seconds, *arguments):
    """Gives the exit code, which is negative if time ran out first, and what the command printed."""
    command = [MILLRACE, *arguments, "--url", ",".join(run.urls)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        with suppress(subprocess.TimeoutExpired):
            process.communicate(timeout=seconds)
        process.kill()
        printed, complaints = process.communicate()
    return process.returncode, printed, complaints.decode()


def tail(run, template, random):
    """`tail` is killed at any moment. Its cursor file must never be ahead of what it has printed."""
    name = run.prefix + template
    path = run.recorder.folder / f"{template}.cursor"

    def cursor():
        saved = json.loads(path.read_text()) if path.exists() else {}
        return saved.get(name, 0), saved.get("", {}).get("notices_after", {}).get(name, 0)

    sent, (after, notices_after) = api.now(), cursor()
    options = ["--from-start", "--json", "--cursor", path]
    code, printed, complaints = run_until_killed(run, random.uniform(1, 8), "tail", name, *options)
    run.recorder.write("tail", sent=sent, got=api.now(), code=code, printed=len(printed), complaints=complaints)
    lines, (through, notices_through) = map(json.loads, printed.split(b"\n")[:-1]), cursor()
    rest = {name: {"notices_after": notices_after}}
    write_down(run, "tail", "any", sent, {name: after}, lines, through, rest, notices_through)


def ingest_file(run, random):
    """`ingest` is killed and run again until it ends by itself. The file takes several requests."""
    stream = run.unique("file")
    path = run.recorder.folder / "file.csv"
    path.write_text("n,padding\n" + "".join(f"{n},{n:04000}\n" for n in range(_FILE_ROWS)))
    definer = Definer(run)
    definer.apply(random, f"CREATE STREAM {stream} (n INT, padding VARCHAR)")
    seconds = random.uniform(0.5, 1)

    def attempt():
        nonlocal seconds
        seconds *= 1.2
        code, _, complaints = run_until_killed(run, seconds, "ingest", stream, path, "--producer-id", stream)
        return (code, complaints) if code >= 0 and code != COULD_NOT_REACH else None

    code, complaints = run.insist(f"ingesting into {stream}", attempt)
    read = run.final_reply(f"reading {stream}", random, lambda url: api.read_lines(url, api.records_path(stream)))
    found = [row["n"] for row in read.body.get("lines", [])]
    run.recorder.write("file", stream=stream, rows=_FILE_ROWS, found=found, code=code, complaints=complaints)
    definer.apply(random, f"DROP STREAM {stream}")
    path.unlink()
