import http.server
import json
import threading
import time
from collections.abc import Iterator

import pytest

import millrace
from millrace.witness import PAUSE_SECONDS


class Node(http.server.ThreadingHTTPServer):
    """Acknowledges each request with a later time, and notes the witness that it had."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Acknowledger)
        self.cluster_id = "first"
        self.finished: list[str] = []
        self.witnesses: list[tuple[str | None, str | None]] = []


class Acknowledger(http.server.BaseHTTPRequestHandler):
    server: Node

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        if self.headers["Sent-Through"] == "end":
            self.server.finished.append(self.headers["Producer-Id"])
        else:
            self.server.witnesses.append((self.headers["Witness"], self.headers["Cluster-Id"]))
        self.send_response(200)
        self.send_header("Cluster-Id", self.server.cluster_id)
        self.end_headers()
        start = 1000 if self.server.cluster_id == "first" else 0
        self.wfile.write(json.dumps({"accepted": 1, "accepted_at": start + len(self.server.witnesses)}).encode())


@pytest.fixture
def node() -> Iterator[Node]:
    with Node() as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_a_producer_says_that_it_has_finished_unless_its_caller_states_progress(node: Node) -> None:
    cluster = millrace.connect(f"http://127.0.0.1:{node.server_port}")
    with cluster.producer("s") as producer:
        producer.append(n=1)
    assert len(node.finished) == 1

    with cluster.producer("s") as producer:
        producer.append(n=1)
        producer.send_through(5)
    assert len(node.finished) == 1


def test_a_clients_witness_outlasts_its_producers(node: Node) -> None:
    cluster = millrace.connect(f"http://127.0.0.1:{node.server_port}")
    for cluster_id in ("first", "first", "second", "second"):
        node.cluster_id = cluster_id
        with cluster.producer("s") as producer:
            producer.append(n=1)
        time.sleep(PAUSE_SECONDS)

    assert list(dict.fromkeys(node.witnesses)) == [("0", None), ("1001", "first"), ("1002", "first"), ("3", "second")]
