"""Clients that bring rows from elsewhere: in line protocol, or from a source in which the cluster keeps their place."""

from .. import api, workload
from .producers import Request

_SOURCE = "source"


class _Points(Request):
    """Has no number. At times it has a point that cannot be read. That is for a stream with no queries, since its
    marks would excuse any others."""

    def __init__(self, run, random):
        def give_a_stamp_and_a_field(row):
            row.update(seen=row["seen"] or 0, flag=bool(row["flag"]))

        super().__init__(run, random, run.stream, "points", alter=give_a_stamp_and_a_field)
        self.path = "/api/v2/write?precision=ms"

    def encode(self, random):
        body = workload.as_points(self.stream, self.rows)
        if random.random() < 0.2:
            mark = f"bad_{self.name}_"
            self.run.recorder.write("bad_point", mark=mark)
            body += f'{self.run.unread_stream} request="{mark}",kw="text" {api.now()}\n'.encode()
        return api.SQL, body


def send_points(run, random):
    _Points(run, random).deliver(random)


class Connector:
    """Reads the next piece of a source, as the Kafka connector and `ingest` do. Each row's `big` names its piece."""

    def __init__(self, run):
        self._run = run
        self._numbers = api.numberings(run.unique("connector"))

    def step(self, random):
        run = self._run
        reply = run.ask_any(random, "GET", f"/v1/streams/{run.stream}/sources/{_SOURCE}")
        if reply.is_final:
            text = reply.body["position"]
            position = int(text or 0)
            run.recorder.write("position", sent=reply.sent, position=position)
            request = Request(
                run, random, run.stream, "move", next(self._numbers), alter=lambda r: r.update(big=position)
            )
            request.path += f"?source={_SOURCE}&from={text}&to={position + 1}"
            request.deliver(random)
