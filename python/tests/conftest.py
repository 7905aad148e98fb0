"""One real cluster of three nodes, with TLS and tokens, serves all the tests."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

import millrace

LAUNCHER = os.environ.get("MILLRACE", str(Path(__file__).parents[2] / "millrace"))


class LocalCluster:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.ca = folder / "security" / "ca.pem"
        self.token_file = folder / "security" / "admin.token"

    def start(self) -> None:
        """Starts each node that is not running, and waits until all are ready."""
        self._run("start", "--secure", "--port", os.environ.get("MILLRACE_PYTHON_PORT", "7480"))

    def stop(self) -> None:
        self._run("stop")

    def pids_by_url(self) -> dict[str, int]:
        return {node["url"]: node["pid"] for node in json.loads((self._folder / "cluster.json").read_text())["nodes"]}

    def connect(self, urls: list[str] | None = None) -> millrace.Cluster:
        return millrace.connect(urls or self.pids_by_url(), token=self.token_file.read_text(), ca=self.ca, timeout=120)

    def run_python(self, program: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        """The program finds the cluster in its environment."""
        environment = os.environ | {
            "MILLRACE_URL": ",".join(self.pids_by_url()),
            "MILLRACE_TOKEN_FILE": str(self.token_file),
            "MILLRACE_CA": str(self.ca),
            "PYTHONPATH": str(Path(millrace.__file__).parents[1]),
        }
        file = self._folder.parent / "program.py"
        file.write_text(program)
        return subprocess.run([sys.executable, "-B", file, *arguments], env=environment, capture_output=True, text=True)

    def leader(self) -> int:
        with self.connect() as cluster:
            return self.pids_by_url()["https://" + cluster.status()["leader"]]

    def kill(self, pid: int) -> None:
        os.kill(pid, signal.SIGKILL)
        while subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True).stdout.strip(b" \nZsl"):
            time.sleep(0.02)

    def _run(self, *arguments: str) -> None:
        environment = {**os.environ, "MILLRACE_NODE_OPTS": "-Xmx1g -Dmillrace.warmUpMs=0"}
        subprocess.run([LAUNCHER, "cluster", *arguments, "--dir", self._folder], check=True, env=environment)


@pytest.fixture(scope="session")
def nodes(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    local = LocalCluster(tmp_path_factory.mktemp("cluster"))
    try:
        local.start()
        yield local
    finally:
        local.stop()


@pytest.fixture
def cluster(nodes: LocalCluster) -> Iterator[millrace.Cluster]:
    with nodes.connect() as client:
        yield client
