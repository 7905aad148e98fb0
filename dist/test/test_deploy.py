"""Runs what the Dockerfile and the Helm chart describe as plain processes, and asks a real Prometheus the dashboard's queries.

There is no container or kubelet. A pod's volumes are folders, and its name resolves to a loopback address of its own.
"""

import json
import os
import re
import shlex
import shutil
import ssl
import subprocess
import tarfile
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
import yaml

ROOT = Path(__file__).parents[2]
CHART = ROOT / "deploy" / "helm" / "millrace"
PORT = int(os.environ.get("MILLRACE_DEPLOY_PORT", "7490"))
HOSTS = {f"grid-{index}.grid.default.svc.cluster.local": f"127.0.0.{index + 2}" for index in range(3)}
DIRECT = urllib.request.ProxyHandler({})


def run(*command: str | Path, **options: Any) -> str:
    return str(subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout)


def stateful_set(*values: str) -> Any:
    rendered = run("helm", "template", "grid", CHART, *(f"--set={value}" for value in values))
    return next(each for each in yaml.safe_load_all(rendered) if each["kind"] == "StatefulSet")


def wait_until(holds: Callable[[], object]) -> None:
    while not holds():
        time.sleep(0.2)


def copy_as_the_dockerfile_does(archive: Path, image: Path) -> Path:
    """Returns the entry point."""
    dockerfile = (archive / "deploy" / "Dockerfile").read_text()
    for line in re.findall(r"^COPY (.*)", dockerfile, re.MULTILINE):
        *sources, target = line.split()
        (image / target[1:]).mkdir(parents=True, exist_ok=True)
        for source in sources:
            if (archive / source).is_dir():
                shutil.copytree(archive / source, image / target[1:], dirs_exist_ok=True)
            else:
                shutil.copy(archive / source, image / target[1:])
    return image / str(json.loads(re.findall(r"^ENTRYPOINT (.*)", dockerfile, re.MULTILINE)[0])[0][1:])


class Pod:
    def __init__(self, host: str, container: Any, launcher: Path, folder: Path) -> None:
        self.address = f"{HOSTS[host]}:{PORT}"
        self._container = container
        self._launcher = launcher
        self._root = folder / host
        (self._root / "var/lib/millrace").mkdir(parents=True)
        keys = shutil.copytree(folder / "keys/hosts/grid", self._root / "etc/millrace-keys")
        for key in keys.iterdir():
            key.chmod(0o440)
        self._environment = {**os.environ, "MILLRACE_OPTS": f"-Djdk.net.hosts.file={folder / 'hosts'}"}
        for variable in container["env"]:
            self._environment[variable["name"]] = self._inside(variable.get("value", host.split(".")[0]))
        self.start()

    def start(self) -> None:
        command = [str(self._launcher), *map(self._inside, self._container["args"])]
        self._process = subprocess.Popen(command, env=self._environment)

    def stop(self) -> None:
        self._process.terminate()
        self._process.wait()

    def passes(self, probe: str) -> bool:
        """The kubelet asks at the pod's IP address, and checks no certificate."""
        assert self._process.poll() is None
        request = self._container[probe]["httpGet"]
        trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
        opener = urllib.request.build_opener(DIRECT, urllib.request.HTTPSHandler(context=trusting))
        try:
            opener.open(f"{request['scheme'].lower()}://{self.address}{request['path']}", timeout=60).close()
        except OSError:
            return False
        return True

    def execute(self, *arguments: str, token: str) -> str:
        return run(self._launcher, *arguments, "--token-file", "/dev/stdin", env=self._environment, input=token)

    def follow(self, query: str, token_file: Path) -> "subprocess.Popen[bytes]":
        command = [str(self._launcher), "tail", query, "--token-file", str(token_file)]
        return subprocess.Popen(command, env=self._environment, stdout=subprocess.DEVNULL)

    def _inside(self, text: str) -> str:
        expanded = re.sub(r"\$\((\w+)\)", lambda name: self._environment[name[1]], text)
        return re.sub(r"(^|=)(?=/(var|etc)/)", lambda lead: f"{lead[1]}{self._root}", expanded)


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("deploy")


@pytest.fixture(scope="module")
def pods(folder: Path) -> Iterator[list[Pod]]:
    """It follows the manual's steps, from the newest archive that was built."""
    with tarfile.open(max(ROOT.glob("dist/target/millrace-*.tar.gz"), key=os.path.getmtime)) as archive:
        archive.extractall(folder / "archive", filter="data")
    launcher = copy_as_the_dockerfile_does(next((folder / "archive").iterdir()), folder / "image")
    manual = (ROOT / "docs" / "kubernetes.md").read_text()
    making_keys = re.findall(r"^\./millrace (secure .*)", manual, re.MULTILINE)[0]
    run("sh", "-c", f"{shlex.quote(str(launcher))} {making_keys}", cwd=folder)
    (folder / "hosts").write_text("".join(f"{address} {host}\n" for host, address in HOSTS.items()))
    rendered = stateful_set(f"port={PORT}", "javaOptions=-Xmx1g -Dmillrace.warmUpMs=0")
    started: list[Pod] = []
    try:
        for host in HOSTS:
            started.append(Pod(host, rendered["spec"]["template"]["spec"]["containers"][0], launcher, folder))
        wait_until(lambda: all(pod.passes("startupProbe") for pod in started))
        assert not any(pod.passes("readinessProbe") for pod in started)
        started[0].execute("init", "--timeout", "120", token=(folder / "keys/admin.token").read_text())
        wait_until(lambda: all(pod.passes("readinessProbe") for pod in started))
        yield started
    finally:
        for pod in started:
            pod.stop()


def test_the_chart_lints_and_refuses_a_misspelt_value() -> None:
    run("helm", "lint", "--strict", CHART)
    with pytest.raises(subprocess.CalledProcessError):
        stateful_set("replicas=5")


def test_a_large_cluster_joins_its_first_nodes_and_takes_racks_from_a_label() -> None:
    container = stateful_set("nodes=300", "rackLabel=zone")["spec"]["template"]["spec"]["containers"][0]

    assert next(word for word in container["args"] if word.startswith("--join=")).count(":7400") == 17
    assert "--rack=$(RACK)" in container["args"]
    assert {"name": "RACK", "valueFrom": {"fieldRef": {"fieldPath": "metadata.labels['zone']"}}} in container["env"]


def test_data_outlasts_an_update_that_the_probes_pace(pods: list[Pod], folder: Path) -> None:
    token = (folder / "keys/admin.token").read_text()
    pods[0].execute("sql", "CREATE TABLE t (n INT PRIMARY KEY); INSERT INTO t VALUES (4711)", token=token)

    for pod in reversed(pods):
        pod.stop()
        pod.start()
        while not pod.passes("readinessProbe"):
            time.sleep(0.2)
        assert all(each.passes("livenessProbe") for each in pods)

    assert json.loads(pods[1].execute("table", "t", token=token)) == {"n": 4711}


def test_every_query_of_the_dashboard_has_an_answer(pods: list[Pod], folder: Path) -> None:
    token_file = folder / "keys/admin.token"
    counting = "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end"
    pods[0].execute("sql", f"CREATE STREAM s (n INT); CREATE QUERY q AS {counting}", token=token_file.read_text())
    (folder / "row.ndjson").write_text('{"n": 1}')
    job = {
        "job_name": "millrace",
        "scheme": "https",
        "scrape_interval": "1s",
        "authorization": {"credentials_file": str(token_file)},
        "tls_config": {"ca_file": str(folder / "keys/ca.pem"), "server_name": "grid"},
        "static_configs": [{"targets": [pod.address for pod in pods]}],
    }
    (folder / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    listen = f"127.0.0.1:{PORT + 2}"
    dashboard = json.loads((ROOT / "deploy" / "dashboard.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]

    def is_answered(query: str) -> bool:
        for variable, value in {"$job": "millrace", "$instance": ".*", "$__rate_interval": "1m"}.items():
            query = query.replace(variable, value)
        url = f"http://{listen}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
        try:
            with urllib.request.build_opener(DIRECT).open(url) as reply:
                return any(series["value"][1] != "NaN" for series in json.load(reply)["data"]["result"])
        except OSError:
            return False

    prometheus = subprocess.Popen(["prometheus", f"--web.listen-address={listen}", *_files_of_prometheus(folder)])
    subscriber = pods[1].follow("q", token_file)
    try:
        for _ in range(90):
            pods[0].execute("ingest", "s", str(folder / "row.ndjson"), "--restart", token=token_file.read_text())
            queries = [query for query in queries if not is_answered(query)]
            if not queries:
                break
            time.sleep(1)
    finally:
        for process in (prometheus, subscriber):
            process.terminate()
            process.wait()

    assert queries == []


def _files_of_prometheus(folder: Path) -> list[str]:
    return [f"--config.file={folder / 'prometheus.yml'}", f"--storage.tsdb.path={folder / 'samples'}"]
