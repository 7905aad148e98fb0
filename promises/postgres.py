"""As much of the PostgreSQL protocol as one simple query needs. One call is one attempt."""

import socket
import struct
from contextlib import ExitStack
from datetime import datetime, timezone
from urllib.parse import urlsplit

from . import api

_TLS_REQUEST = struct.pack("!ii", 8, 80877103)
_VERSION_3 = struct.pack("!i", 3 << 16)
_WANTS_PASSWORD = struct.pack("!i", 3)


class Refused(Exception):
    """An error from the server. Its arguments are the SQLSTATE and the message."""


def _milliseconds(text):
    whole, _, fraction = text.removesuffix("+00").partition(".")
    seconds = datetime.fromisoformat(whole).replace(tzinfo=timezone.utc).timestamp()
    return int(seconds) * 1000 + int(fraction.ljust(3, "0"))


_READERS_BY_TYPE = {16: lambda text: text == "t", 20: int, 23: int, 25: str, 701: float, 1184: _milliseconds}


def select(url, text, timeout):
    """Gives the rows, with values as the HTTP API has them. Raises OSError if the answer is cut short."""
    address = urlsplit(url)
    with ExitStack() as stack:
        link = stack.enter_context(socket.create_connection((address.hostname, address.port), timeout))
        if api.is_secure(url):
            link.sendall(_TLS_REQUEST)
            link.recv(1)
            link = stack.enter_context(api.tls().wrap_socket(link, server_hostname=address.hostname))
        incoming = stack.enter_context(link.makefile("rb"))
        _send(link, b"", _VERSION_3 + b"user\0checker\0\0")
        for kind, body in _until_ready(incoming):
            if (kind, body) == (b"R", _WANTS_PASSWORD):
                _send(link, b"p", api.token().encode() + b"\0")
        _send(link, b"Q", text.encode() + b"\0")
        columns, rows = [], []
        for kind, body in _until_ready(incoming):
            if kind == b"T":
                columns = list(_columns(body))
            elif kind == b"D":
                rows.append(dict(_values(columns, body)))
        return rows


def _send(link, kind, body):
    link.sendall(kind + struct.pack("!i", len(body) + 4) + body)


def _until_ready(incoming):
    while True:
        kind, length = struct.unpack("!ci", _read(incoming, 5))
        body = _read(incoming, length - 4)
        if kind == b"E":
            fields = {field[:1]: field[1:] for field in body.decode().split("\0")}
            raise Refused(fields["C"], fields["M"])
        if kind == b"Z":
            return
        yield kind, body


def _read(incoming, count):
    content = incoming.read(count)
    if len(content) < count:
        raise ConnectionError("the server left")
    return content


def _columns(body):
    rest = body[2:]
    while rest:
        name, _, rest = rest.partition(b"\0")
        yield name.decode(), _READERS_BY_TYPE[struct.unpack_from("!i", rest, 6)[0]]
        rest = rest[18:]


def _values(columns, body):
    place = 2
    for name, read in columns:
        (length,) = struct.unpack_from("!i", body, place)
        place += 4
        yield name, None if length < 0 else read(body[place : place + length].decode())
        place += max(length, 0)
