"""A cluster of local processes, known only through `./millrace` and `cluster.json`."""

import json
import os
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from . import api

MILLRACE = Path(os.environ.get("MILLRACE", Path(__file__).resolve().parent.parent / "millrace"))


class ClusterError(Exception):
    """The cluster did not do what an operator asked."""


@dataclass
class Node:
    url: str
    pid: int
    data_dir: Path

    @property
    def address(self):
        return urlsplit(self.url).netloc

    def is_running(self):
        state = subprocess.run(
            ["ps", "-o", "stat=", "-p", str(self.pid)], capture_output=True, text=True
        ).stdout.strip()
        return bool(state) and not state.startswith("Z")

    def kill(self, how=signal.SIGKILL):
        os.kill(self.pid, how)
        while self.is_running():
            time.sleep(0.02)

    def pause(self):
        os.kill(self.pid, signal.SIGSTOP)

    def resume(self):
        os.kill(self.pid, signal.SIGCONT)


class LocalCluster:
    def __init__(self, folder, size, port, secure, launcher=MILLRACE, flags=()):
        self.launcher = launcher
        self.folder = folder
        self.nodes = []
        self.outages = []
        self._options = ["--nodes", size, "--port", port, *flags] + (["--secure"] if secure else [])
        self._secure = secure

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop()

    def stop(self):
        _millrace(self.launcher, "cluster", "stop", "--dir", self.folder)

    @property
    def urls(self):
        return [node.url for node in self.nodes]

    def start(self):
        """Starts each node that is not running, and waits until no data is short of copies."""
        try:
            _millrace(self.launcher, "cluster", "start", "--dir", self.folder, *self._options)
        finally:
            self.find_nodes()
        if self._secure:
            keys = self.folder / "security"
            os.environ.update(MILLRACE_CA=str(keys / "ca.pem"), MILLRACE_TOKEN_FILE=str(keys / "admin.token"))
            api.tls.cache_clear()
            api.token.cache_clear()

    def find_nodes(self):
        """A start that fails may still have begun new processes."""
        path = self.folder / "cluster.json"
        described = json.loads(path.read_text())["nodes"] if path.exists() else []
        self.nodes = [Node(node["url"], node["pid"], Path(node["data_dir"])) for node in described]

    def operate(self, command, node):
        others = ",".join(url for url in self.urls if url != node.url)
        _millrace(self.launcher, command, node.address, "--url", others)

    def await_status(self, what, holds, seconds=120):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            for url in self.urls:
                reply = api.call(url, "GET", "/v1/status")
                if reply.status == 200 and holds(reply.body):
                    return reply.body
            time.sleep(0.2)
        raise ClusterError(f"after {seconds} s, still waiting for {what}: {reply.body}")

    def leader(self):
        address = self.await_status("a leader", lambda status: True)["leader"]
        return next(node for node in self.nodes if node.address == address)


def _millrace(*arguments):
    command = list(map(str, arguments))
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        raise ClusterError(f"{' '.join(command)} exited with {done.returncode}: {done.stderr}")
