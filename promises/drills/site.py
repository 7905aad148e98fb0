"""What every drill works with: a folder, some ports, the commands, and ways to wait and to read."""

import json
import os
import re
import subprocess
import time
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from random import Random

from .. import api
from ..local import MILLRACE, LocalCluster

PATIENCE_S = 120


@dataclass
class Site:
    folder: Path
    port: int
    random: Random
    broker: str | None

    def cluster(self, size=3, *flags, secure=False):
        return LocalCluster(self.folder / "cluster", size, self.port, secure, flags=flags)

    def file(self, name, text):
        path = self.folder / name
        path.write_text(text)
        return path


def execute(*words, given=""):
    return subprocess.run(list(map(str, words)), input=given, capture_output=True, text=True, timeout=10 * PATIENCE_S)


def command(*words, given=""):
    return execute(MILLRACE, *words, given=given)


@contextmanager
def beside(*words):
    """A process that is killed at the end of the block, if it is still running."""
    quiet = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL}
    with subprocess.Popen(list(map(str, words)), stderr=subprocess.PIPE, text=True, **quiet) as process:
        try:
            yield process
        finally:
            process.kill()


def run_section(site, page, heading):
    """The commands under a heading of the manual, with the site's folder and port."""
    section = (MILLRACE.parent / page).read_text().split(f"## {heading}")[1].split("\n## ")[0]
    script = "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))
    script = script.replace("/tmp/grid", str(site.folder / "cluster")).replace("7400", str(site.port))
    os.environ["MILLRACE_URL"] = f"http://127.0.0.1:{site.port}"
    return execute("sh", "-ec", f'cd "$0"\n{script}', MILLRACE.parent)


def exits(done, code, *mentions):
    said = done.stdout + done.stderr
    if done.returncode == code and all(mention in said for mention in mentions):
        return None
    return f"{done.args[1:]}: wanted exit {code} naming {mentions}, got {done.returncode}: {said[-600:]}"


def require(complaint):
    if complaint:
        raise AssertionError(complaint)


def eventually(what, attempt, seconds=PATIENCE_S):
    """Gives the first of `attempt()` that is true."""
    deadline = time.monotonic() + seconds
    while not (outcome := attempt()):
        require(time.monotonic() > deadline and f"after {seconds} s, still waiting for {what}")
        time.sleep(0.1)
    return outcome


def results(url, name, through, after_faults=False):
    """Every line of the query but progress and routine notices, from its start until its progress reaches this time."""

    def read():
        found = []
        with api.subscribe(url, {name: 0}) as lines:
            for line in map(json.loads, lines if lines.status == 200 else []):
                if line.get("progress", 0) >= through:
                    return [found]
                if api.now() > lines.sent + PATIENCE_S * 1000:
                    break
                if line.keys() & {"query", "short"} and not api.is_routine_notice(line, after_faults):
                    found.append(line)

    return eventually(f"{name} to reach {through} on {url}", read)[0]


def log_of(url, stream):
    def read():
        reply = api.read_lines(url, api.records_path(stream), timeout=30)
        require(reply.is_final and reply.status != 200 and f"reading {stream} on {url}: {reply}")
        return reply.status == 200 and reply

    return eventually(f"the log of {stream} on {url}", read).body["lines"]


def status_of(url):
    return eventually(
        f"a status from {url}", lambda: (reply := api.call(url, "GET", "/v1/status")).status == 200 and reply
    ).body
