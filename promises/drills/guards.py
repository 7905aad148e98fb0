"""Who can reach a node, and where secrets go. Commands that name another machine run with no network at all."""

import os
import socket
import stat

from .. import api
from ..checks.evidence import unless
from ..limits.target import equal
from ..local import MILLRACE
from .site import command, eventually, execute, exits

_WITH_NO_NETWORK = ["unshare", "--map-root-user", "--net", MILLRACE]
# Set aside for documentation, by RFC 5737.
_ELSEWHERE = "192.0.2.1:7400"
_OPEN = {"/v1/health": 200, "/v1/ready": 200, "/ping": 204, "/": 200}
_GUARDED = [
    *(("GET", path) for path in ("/v1/status", "/metrics", "/v1/alarms", "/v1/tokens", "/v1/audit")),
    *(("GET", path) for path in ("/v1/streams/s", "/v1/streams/s/records", "/v1/streams/s/holds", "/v1/tables/t/rows")),
    *(("POST", path) for path in ("/v1/sql", "/v1/subscribe", "/v1/streams/s/records", "/write", "/api/v2/write")),
    *(("POST", path) for path in ("/v1/tokens", "/v1/init", "/v1/accept-loss", "/v1/nodes/a:1/drain")),
]


def open_nodes(site):
    """P54, and the tokens of P58."""
    with site.cluster() as cluster:
        listeners = execute("ss", "-Hltnp").stdout.splitlines()
        for node in cluster.nodes:
            hosts = [line.split()[3].rsplit(":", 1)[0] for line in listeners if f"pid={node.pid}," in line]
            yield unless(hosts and all("127.0.0.1" in host for host in hosts), lambda: f"a node listens on {hosts}")
            for header in ({"Host": "evil.example"}, {"Origin": "http://evil.example"}, {"Origin": "null"}):
                yield equal(
                    f"a read with {header}", api.call(node.url, "GET", "/v1/status", headers=header).status, 403
                )
                yield equal(f"a change with {header}", api.sql(node.url, "CREATE STREAM s (n INT)", header).status, 403)
    yield exits(
        execute(*_WITH_NO_NETWORK, "node", "--data-dir", site.folder / "far", "--address", _ELSEWHERE), 1, "--insecure"
    )
    os.environ["MILLRACE_TOKEN"] = "mr_secret"
    yield exits(execute(*_WITH_NO_NETWORK, "status", "--url", f"http://{_ELSEWHERE}"), 1, "in the clear")


def secure_nodes(site):
    """P55, P58 and P82."""
    with site.cluster(secure=True) as cluster:
        url, nobody = cluster.urls[0], api.bearer("")
        for path, status in _OPEN.items():
            with api.Lines(url, "GET", path, headers=nobody) as reply:
                yield equal(f"{path} with no token", reply.status, status)
        for method, path in _GUARDED:
            for who in (nobody, api.bearer(api.token()[:-1])):
                yield equal(f"{method} {path} with no good token", api.call(url, method, path, b"", who).status, 401)
        with api.Lines(url.replace("https", "http"), "GET", "/v1/health") as reply:
            yield unless(reply.status != 200, lambda: "a secure node answered without TLS")
        yield equal("a peer with no certificate", _is_let_in(site.port + 1), False)
        first = api.token()
        second = command("token", "create", "second", "--roles", "read", "--url", url).stdout.strip()
        yield equal("a new token", api.call(url, "GET", "/v1/status", headers=api.bearer(second)).status, 200)
        name = next(
            token["name"] for token in api.call(url, "GET", "/v1/tokens").body["tokens"] if "admin" in token["roles"]
        )
        yield exits(command("token", "revoke", name, "--url", url), 1, "only administrator")
        yield exits(
            command("secure", "--dir", cluster.folder / "security", "--hosts", "127.0.0.1", "--new-first-token"), 0
        )
        cluster.nodes[0].kill()
        cluster.start()
        yield unless(api.token() != first, lambda: "the first token is as it was")
        eventually("the new first token to work", lambda: api.call(url, "GET", "/v1/tokens").status == 200)
        secrets = [secret.encode() for secret in (first, second, api.token())]
    for node in cluster.nodes:
        yield equal(
            f"others' rights to {node.data_dir}", node.data_dir.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO), 0
        )
    for path in cluster.folder.rglob("*"):
        if path.is_file() and path.name != "admin.token":
            content = path.read_bytes()
            yield unless(not any(secret in content for secret in secrets), lambda: f"{path} holds a secret")


def _is_let_in(port):
    """In TLS 1.3 a client learns that it was refused only when it reads."""
    try:
        with api.tls().wrap_socket(
            socket.create_connection(("127.0.0.1", port), 5), server_hostname="127.0.0.1"
        ) as link:
            return bool(link.recv(1))
    except TimeoutError:
        return True
    except OSError:
        return False


DRILLS = [open_nodes, secure_nodes]
