"""An administrator who hands out tokens and revokes them, and users who go on trying the revoked ones."""

import hashlib
import json
import secrets

from .. import api
from .run import GaveUp

# A node that hears no ticks goes by what it last knew for 2 s.
_GRACE_MS = 2000 + 500


class TokenKeeper:
    def __init__(self, run):
        self._run = run
        self._path = f"/v1/streams/{run.stream}"
        self._revoked = []

    def issue_and_revoke(self, random):
        run = self._run
        name, secret = run.unique("token"), secrets.token_hex(32)
        hashed = hashlib.sha256(secret.encode()).hexdigest()
        self._post(random, "/v1/tokens", {"name": name, "roles": ["read"], "sha256": hashed})
        run.probe("new_tokens", name, run.ask_any(random, "GET", self._path, None, api.bearer(secret)), 200)
        sent = run.ask_any(random, "POST", api.records_path(run.brief_stream), b"{}", api.NDJSON | api.bearer(secret))
        run.probe("roles", f"sending a record with {name}", sent, 403, "forbidden")
        run.stopping.wait(random.choice([0, 1, 5]))
        self._post(random, f"/v1/tokens/{name}/revoke", {})
        self._revoked.append((api.now(), name, secret))

    def try_revoked(self, url, random):
        due = [entry for entry in self._revoked if entry[0] + _GRACE_MS < api.now()]
        if due:
            revoked_at, name, secret = random.choice(due[-3:])
            reply = api.call(url, "GET", self._path, None, api.bearer(secret))
            self._run.probe(
                "revoked_tokens", f"{name}, revoked at {revoked_at}, on {url}", reply, 401, "unauthenticated"
            )

    def _post(self, random, path, content):
        body = json.dumps(content).encode()
        reply = self._run.final_reply(path, random, lambda url: api.call(url, "POST", path, body))
        if reply.status != 200:
            raise GaveUp(f"{path} got {reply}")


def read_audit(run, url):
    """Says whether it got all of it."""
    entries = []
    while True:
        reply = api.call(url, "GET", f"/v1/audit?from={entries[-1]['number'] + 1 if entries else 0}")
        if reply.status != 200:
            return False
        if not reply.body["entries"]:
            run.recorder.write("audit", node=url, entries=entries)
            return True
        entries += reply.body["entries"]
