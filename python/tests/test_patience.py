"""When the client gives up on a node, against one that answers as each test says."""

import http.server
import json
import socket
import threading
import time
from collections.abc import Callable, Iterator

import pytest

import millrace
from millrace import cluster as cluster_module
from millrace.feed import LINES_OF_STANDING_STILL, SILENCE


class Node(http.server.ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler, bind_and_activate=False)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 14)
        self.server_bind()
        self.server_activate()
        self.serve: Callable[[Handler], object] = Handler.read_body
        self.is_frozen = False
        self.tries = 0

    def connect(self) -> millrace.Cluster:
        return millrace.connect(f"http://127.0.0.1:{self.server_port}", timeout=60)


class Handler(http.server.BaseHTTPRequestHandler):
    server: Node

    def do_GET(self) -> None:
        if self.server.is_frozen:
            self.rfile.read()
        else:
            self.reply({})

    def do_POST(self) -> None:
        self.server.tries += 1
        self.server.serve(self)

    def read_body(self, pause: float = 0) -> None:
        left = int(self.headers["Content-Length"])
        while left and (piece := self.rfile.read(min(left, 1 << 14))):
            left -= len(piece)
            time.sleep(pause)

    def reply(self, *lines: object) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write("".join(json.dumps(line) + "\n" for line in lines).encode())


@pytest.fixture
def node() -> Iterator[Node]:
    with Node() as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_a_try_that_is_still_sending_is_not_given_up(node: Node) -> None:
    sizes: list[int] = []

    def serve(request: Handler) -> None:
        sizes.append(int(request.headers["Content-Length"]))
        request.read_body(pause=0.04)
        request.reply({"accepted": 1, "accepted_at": 1})

    node.serve = serve
    with node.connect().producer("s") as producer:
        producer.append(text="x" * (2 << 20))
        producer.flush()
        assert (producer.accepted, node.tries) == (1, 1)

    assert not any(sizes[1:]), "closing sends no rows again"


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_statement_is_awaited_for_as_long_as_its_node_is_well(
    node: Node, monkeypatch: pytest.MonkeyPatch, is_frozen: bool
) -> None:
    def serve(request: Handler) -> None:
        request.read_body()
        if node.tries == 1:
            time.sleep(3)
        request.reply({"results": [{"name": f"try {node.tries}"}]})

    monkeypatch.setattr(cluster_module, "PATIENCE", 1.0)
    node.serve, node.is_frozen = serve, is_frozen

    assert node.connect().sql("SELECT 1")[0].name == ("try 2" if is_frozen else "try 1")


def test_results_are_stale_while_progress_stands_still_though_windows_come(node: Node) -> None:
    def serve(request: Handler) -> None:
        request.read_body()
        request.reply()
        for end in range(100 * node.tries, 100 * node.tries + 2 * LINES_OF_STANDING_STILL):
            window = {"query": "working", "window_start": end - 1, "window_end": end, "rows": []}
            request.wfile.write(f'{{"progress": 1}}\n{json.dumps(window)}\n'.encode())
            time.sleep(0.06)

    node.serve = serve
    calls: list[bool] = []
    for _ in node.connect().subscribe(["stuck", "working"], on_stale=calls.append):
        if node.tries > 2:
            break

    assert calls == [True]


def test_the_patience_that_an_outage_has_grown_shrinks_again(node: Node, monkeypatch: pytest.MonkeyPatch) -> None:
    def serve(request: Handler) -> None:
        request.read_body()
        if node.tries in (1, 5):
            progress = ({"progress": 100 * node.tries + n} for n in range(2 * LINES_OF_STANDING_STILL))
            request.reply(*progress, {"query": "q", "window_start": 0, "window_end": node.tries, "rows": []})

    patiences: list[float | None] = []
    settimeout = socket.socket.settimeout

    def noting(self: socket.socket, seconds: float | None) -> None:
        patiences.append(seconds)
        settimeout(self, seconds)

    monkeypatch.setattr(socket.socket, "settimeout", noting)
    node.serve = serve
    with node.connect().subscribe("q", on_stale=bool) as windows:
        assert [next(windows).end, next(windows).end] == [1, 5]

    assert max(seconds or 0 for seconds in patiences) > 4 * SILENCE
    assert patiences[-1] == pytest.approx(SILENCE, abs=0.01)
