"""The cluster's addresses, and what it takes to be let in."""

import contextlib
import http.client
import ipaddress
import os
import random
import ssl
from collections.abc import Sequence
from urllib.parse import SplitResult, urlsplit

from .errors import MillraceError
from .witness import Witness


class Nodes:
    """Shared by a client's requests, so that new ones begin at a node that has answered."""

    def __init__(self, urls: Sequence[str], token: str | None, ca: str | os.PathLike[str] | None) -> None:
        self._urls = [_parse(url) for url in urls]
        if not self._urls:
            raise MillraceError("bad_request", "give the URL of at least one node")
        if token is not None and not (token.isascii() and token.isprintable()):
            raise MillraceError("bad_request", "a token is one line of ASCII text")
        for url in self._urls:
            if token is not None and url.scheme == "http" and not _is_loopback(url):
                raise MillraceError("bad_request", f"a token would cross the network in the clear to {url.netloc}")
        self._tls = ssl.create_default_context(cafile=ca) if any(url.scheme == "https" for url in self._urls) else None
        self.headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        self.preferred = random.randrange(len(self._urls))
        self.has_answered = False
        self.witness = Witness()

    def __len__(self) -> int:
        return len(self._urls)

    def name(self, index: int) -> str:
        return self._urls[index].netloc

    def connection(self, index: int) -> http.client.HTTPConnection:
        """It is not yet connected."""
        url = self._urls[index]
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, context=self._tls)
        return http.client.HTTPConnection(url.netloc)

    def is_ready(self, index: int, within: float) -> bool:
        with contextlib.closing(self.connection(index)) as probe:
            probe.timeout = within
            try:
                probe.request("GET", "/v1/ready", headers=self.headers)
                return probe.getresponse().status == http.HTTPStatus.OK
            except (OSError, http.client.HTTPException):
                return False


def _parse(url: str) -> SplitResult:
    try:
        parts = urlsplit(url.strip())
        is_plain = parts.port != 0 and "@" not in parts.netloc and parts.path in ("", "/") and not parts.query
        if parts.scheme in ("http", "https") and parts.hostname and is_plain:
            return parts
    except ValueError:
        pass
    raise MillraceError("bad_request", f"{url!r} is not a node's URL, such as http://127.0.0.1:7400")


def _is_loopback(url: SplitResult) -> bool:
    try:
        return url.hostname == "localhost" or ipaddress.ip_address(url.hostname or "").is_loopback
    except ValueError:
        return False
