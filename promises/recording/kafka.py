"""`millrace kafka in` and `out`, each killed again and again, with `kcat` as the other party."""

import json
import subprocess
from itertools import groupby

from .. import api
from .definers import Definer
from .tools import COULD_NOT_REACH, run_until_killed, write_down

_PARTITIONS = 3
_EXPORTED = ["echo", "sliding", "by_label"]


def _kcat(broker, topic, *arguments, sending=""):
    command = ["kcat", "-q", "-b", broker, "-t", topic, *arguments]
    return subprocess.run(command, input=sending, stdout=subprocess.PIPE, encoding="utf-8", check=True).stdout


def _connect(run, broker, topic, seconds, *arguments):
    """Says whether the connector finished. It may also be killed, or find no node to start with."""
    code, _, complaints = run_until_killed(run, seconds, "kafka", *arguments, "--topic", topic, "--brokers", broker)
    if code > 0 and code != COULD_NOT_REACH:
        run.recorder.write("failure", what=f"kafka {arguments[0]} exited with {code}: {complaints}")
    return code == 0


class Importer:
    """Each partition's messages count from 0. The topic and the stream have one name."""

    def __init__(self, run, broker, random):
        self._run = run
        self._broker = broker
        self._name = run.unique("imported")
        self._sent = [0] * _PARTITIONS
        Definer(run).apply(random, f"CREATE STREAM {self._name} (part INT, n INT)")
        self.produce(random)

    def produce(self, random):
        part = random.randrange(_PARTITIONS)
        numbers = range(self._sent[part], self._sent[part] + random.choice([1, 10, 300]))
        messages = "".join(json.dumps({"part": part, "n": n}) + "\n" for n in numbers)
        _kcat(self._broker, self._name, "-P", "-p", str(part), "-X", "enable.idempotence=true", sending=messages)
        self._sent[part] = numbers.stop

    def copy(self, random):
        _connect(self._run, self._broker, self._name, random.uniform(2, 10), "in", self._name)

    def finish(self, random):
        run = self._run
        found = []

        def has_all():
            self.copy(random)
            path = api.records_path(self._name)
            read = run.final_reply(f"reading {self._name}", random, lambda url: api.read_lines(url, path))
            found[:] = [[row["part"], row["n"]] for row in read.body.get("lines", [])]
            return len(found) >= sum(self._sent)

        run.insist(f"all of the topic {self._name}", has_all)
        run.recorder.write("topic", stream=self._name, sent=self._sent, found=found)


class Exporter:
    """What is committed to the topic is written down as one subscription to each query, and judged as one."""

    def __init__(self, run, broker, random):
        self._run = run
        self._broker = broker
        self._topic = run.unique("exported")
        self._definer = Definer(run)
        self._names = [f"{self._topic}_{template}" for template in _EXPORTED]
        for name, template in zip(self._names, _EXPORTED):
            self._definer.create(random, name, template)

    def copy(self, random):
        return self._copy_for(random.uniform(2, 10))

    def finish(self, random):
        """The connector ends by itself once it has written all that the dropped queries gave."""
        sent = api.now()
        ends = {name: self._definer.drop(random, name) for name in self._names}
        self._run.insist(f"the end of the topic {self._topic}", lambda: self._copy_for(60))
        text = _kcat(self._broker, self._topic, "-C", "-e", "-X", "isolation.level=read_committed")
        messages = [json.loads(message) for message in text.split("\n")[:-1]]
        for name, ends_at in ends.items():
            lines = _as_lines(message for message in messages if message["query"] == name)
            write_down(self._run, "kafka out", "any", sent, {name: 0}, lines, ends_at)

    def _copy_for(self, seconds):
        return _connect(self._run, self._broker, self._topic, seconds, "out", *self._names, "--from-start")


def _as_lines(messages):
    windows = groupby(messages, lambda message: {field: message[field] for field in message if field != "row"})
    return [head | {"rows": [message["row"] for message in members]} for head, members in windows]


def start(run, broker):
    """Gives what must be done once the load has stopped."""
    importer, exporter = Importer(run, broker, run.random()), Exporter(run, broker, run.random())
    run.repeat(importer.produce, 0.2)
    for _ in range(2):
        run.repeat(importer.copy, 2)
    run.repeat(exporter.copy, 1)
    return [importer.finish, exporter.finish]
