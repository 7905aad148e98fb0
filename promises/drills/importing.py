"""`kafka in`, as its topic and its stream change."""

import json
import socket
import struct

from .. import api
from ..limits.target import Target, accepted, equal
from ..local import MILLRACE
from .site import beside, eventually, execute, exits, log_of, require

_START = 1_600_000_000_000
_EACH = 2000
_CREATE_PARTITIONS = 37


def changing_topic(site):
    """P78. It needs `--kafka`."""
    if not site.broker:
        return
    topic = f"drill{api.now()}"

    def produce(part, messages):
        require(
            exits(
                execute("kcat", "-P", "-b", site.broker, "-t", topic, "-p", part, given="\n".join(messages) + "\n"), 0
            )
        )

    def readings(part, start, **more):
        return [json.dumps({"ts": start + 1000 * n + part, "part": part, "n": n} | more) for n in range(_EACH)]

    bad = ["not json", '{"n": "text"}', "[1]"]
    for part in range(3):
        messages = readings(part, _START)
        messages.insert(site.random.randrange(_EACH), bad[part])
        produce(part, messages)
    with site.cluster() as cluster:
        target = Target(cluster.urls)
        stream = target.stream("ts TIMESTAMP, part INT, n INT, WATERMARK FOR ts AS ts")
        arguments = ["--topic", topic, "--brokers", site.broker, "--url", ",".join(cluster.urls)]
        with beside(MILLRACE, "kafka", "in", stream, *arguments):
            eventually("three partitions", lambda: len(log_of(target.url(), stream)) >= 3 * _EACH)
            yield accepted("a new column", target.sql(f"ALTER STREAM {stream} ADD COLUMN hz INT"))
            _set_partitions(site.broker, topic, 4)
            produce(3, readings(3, _START + 1000 * _EACH, hz=50))
            eventually("the new partition", lambda: len(log_of(target.url(), stream)) >= 4 * _EACH)
        rows = log_of(target.url(), stream)
        for part in range(4):
            wanted = [(n, 50 if part == 3 else None) for n in range(_EACH)]
            yield equal(f"partition {part}", [(row["n"], row["hz"]) for row in rows if row["part"] == part], wanted)
        yield equal("late rows", log_of(target.url(), f"{stream}_late"), [])
        yield equal(
            "rejected", sorted(row["content"] for row in log_of(target.url(), f"{stream}_rejected")), sorted(bad)
        )


def _set_partitions(broker, topic, count):
    """kcat cannot, so this is version 0 of Kafka's own request."""
    header = struct.pack("!hhih", _CREATE_PARTITIONS, 0, 1, -1)
    request = header + struct.pack(f"!ih{len(topic)}siii?", 1, len(topic), topic.encode(), count, -1, 30_000, False)
    host, port = broker.rsplit(":", 1)
    with socket.create_connection((host, int(port))) as link, link.makefile("rb") as incoming:
        link.sendall(struct.pack("!i", len(request)) + request)
        reply = incoming.read(struct.unpack("!i", incoming.read(4))[0])
    require(equal("the broker's error code", struct.unpack_from("!h", reply, 14 + len(topic))[0], 0))


DRILLS = [changing_topic]
