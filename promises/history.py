"""The record of a run: one JSON event on each line of a gzip file.

| Kind | Is |
|---|---|
| `run` | The nodes' URLs, the streams, and the cluster's level as the alarms were created |
| `request` | An ingest request's rows, stream and purpose, written before it is first sent |
| `attempt` | One sending of a request, when it was written, and its reply |
| `life` | The acknowledged CREATE of a query or an alarm |
| `drop` | Its acknowledged DROP |
| `replacement` | An acknowledged CREATE OR REPLACE, and when it was seen to have taken over |
| `heavy` | When large bodies were accepted, their windows' digests, and which queries had been split off |
| `story` | The records of one stream under layers of queries, and all that subscribers and SELECT got from those |
| `crowd` | What the summaries of meter arithmetic over many meters gave |
| `handling` | Readings and orders for one alarm, what was raised after each, and its changes |
| `table` | The table's rows after a change, and the time from which records must see them |
| `raised` | What an alarm said was raised |
| `position` | How far a node said that the source had been read |
| `tail`, `file` | How a `tail` ended, and what an `ingest` of a file left in its stream |
| `topic` | How many messages each partition was sent, and what `kafka in` left in its stream |
| `bad_point` | The mark of a point that was sent to be rejected |
| `rejected`, `audit` | All the rejected rows, and the whole audit record, as one node gave them |
| `probe` | A call that only one answer would satisfy, for the check that it names |
| `line` | A result line, stored once however many subscribers got it |
| `subscription` | Cursors, and each line with the time at which it came |
| `log` | A stretch of a stream's log, as one node gave it |
| `pulse` | Whether a node answered at all |
| `clock` | The time of the newest tick, the Raft term and the problems, from a status call |
| `own_pause` | A stretch in which the checker itself did not run |
| `fault` | What the checker did to its own cluster |
| `outage` | When that surely kept the nodes from agreeing on a tick |
| `failure` | Something that never finished, or a node that exited by itself |
"""

import gzip
import json
import threading
from collections import defaultdict
from types import SimpleNamespace

FILE_NAME = "history.ndjson.gz"


class Recorder:
    def __init__(self, folder):
        self.folder = folder
        self._file = gzip.open(folder / FILE_NAME, "wt", compresslevel=2)
        self._lock = threading.RLock()
        self._lines = {}

    def write(self, kind, **fields):
        text = json.dumps({"kind": kind} | fields) + "\n"
        with self._lock:
            self._file.write(text)

    def intern(self, text):
        """Gives a result line's number, and its content less the rows."""
        if known := self._lines.get(text):  # Subscribers must not queue behind a long write.
            return known
        with self._lock:
            if text not in self._lines:
                content = json.loads(text)
                self.write("line", content=content)
                self._lines[text] = (len(self._lines), {key: content[key] for key in content if key != "rows"})
            return self._lines[text]

    def close(self):
        self._file.close()


def read(folder):
    """Gives the events of each kind, in the order written."""
    events = defaultdict(list)
    with gzip.open(folder / FILE_NAME, "rt") as file:
        for text in file:
            event = SimpleNamespace(**json.loads(text))
            events[event.kind].append(event)
    return events
