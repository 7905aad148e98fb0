"""Turns Python's rows into lines of NDJSON."""

import datetime
import decimal
import json
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any, TypeAlias

from .errors import MillraceError

if TYPE_CHECKING:
    import pandas

Row: TypeAlias = Mapping[str, Any]
Rows: TypeAlias = "Iterable[Row] | pandas.DataFrame"

_EPOCH = datetime.datetime.fromtimestamp(0, datetime.timezone.utc)
_FRAME_ROWS_AT_ONCE = 10_000


def line_of(row: Row) -> str:
    """It is ASCII, and has no newline."""
    if not isinstance(row, dict | Mapping):
        raise MillraceError("bad_record", f"a row maps columns to values, and this is a {type(row).__name__}")
    try:
        return _encode(row)
    except (TypeError, ValueError, RecursionError) as failure:
        raise MillraceError("bad_record", f"{failure}, in {row!r:.300}") from None


def rows_of(rows: Rows) -> Iterator[Row]:
    """What pandas counts as missing becomes NULL. A frame's index is not sent."""
    if isinstance(rows, Mapping):
        raise MillraceError("bad_record", "this is one row or a dict of columns; give a list of rows, or a DataFrame")
    frame: Any = rows
    if not hasattr(frame, "iloc"):
        yield from frame
        return
    if not hasattr(frame, "columns"):
        raise MillraceError("bad_record", "this is a Series; give a DataFrame, or its to_dict() to append")
    if not frame.columns.is_unique:
        raise MillraceError("bad_record", "the frame has two columns of one name")
    for first in range(0, len(frame), _FRAME_ROWS_AT_ONCE):
        part = frame.iloc[first : first + _FRAME_ROWS_AT_ONCE]
        names = list(part.columns)
        for values in part.astype(object).where(part.notna(), None).itertuples(index=False, name=None):
            yield dict(zip(names, values, strict=True))


def epoch_ms(time: datetime.datetime | int) -> int:
    return (
        (_zoned(time) - _EPOCH) // datetime.timedelta(milliseconds=1) if isinstance(time, datetime.datetime) else time
    )


def _zoned(time: datetime.datetime) -> datetime.datetime:
    if time.utcoffset() is None:
        raise ValueError(f"{time} could be local time or UTC, so give it a time zone")
    return time


def _plain(value: object) -> object:
    """Times go as text, since the cluster refuses numbers that could be in another unit."""
    if isinstance(value, datetime.datetime):
        return _zoned(value).astimezone(datetime.timezone.utc).isoformat(timespec="milliseconds")
    if isinstance(value, decimal.Decimal):
        if not value.is_finite():
            raise ValueError(f"no column can hold {value}")
        return str(value)
    if isinstance(value, Mapping):
        return dict(value)
    numpy_value: Any = value
    if getattr(getattr(value, "dtype", None), "kind", "") in ("b", "i", "u", "f"):
        return numpy_value.tolist()
    raise TypeError(f"no column can hold a {type(value).__name__}")


_encode = json.JSONEncoder(allow_nan=False, check_circular=False, separators=(",", ":"), default=_plain).encode
