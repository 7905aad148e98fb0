"""Bodies of CSV, up to the largest that a node takes."""

from .. import api

COLUMNS = "meter BIGINT, feeder INT, kw DOUBLE, volts DOUBLE, note VARCHAR, ts TIMESTAMP"
LARGEST_BODY = 16 << 20


def body(header, lines, size):
    """As many of the lines as fit."""
    content = bytearray(f"{header}\n".encode())
    for line in lines:
        if len(content) + len(line) >= min(size, LARGEST_BODY):
            break
        content += f"{line}\n".encode()
    return bytes(content)


def readings(random, meters, size, note_length=0):
    """Takes its meters from an iterator, so that the next body goes on where this one ends."""
    now = api.now()
    padding = "a" * note_length
    lines = (
        f"{meter},{meter % 1000},{random.randrange(9000) / 1000},{random.randrange(180, 240)},"
        f"{padding}{meter},{now - meter % 1500}"
        for meter in meters
    )
    return body("meter,feeder,kw,volts,note,ts", lines, size)
