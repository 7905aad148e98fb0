"""A user of queries over queries. Each story has a stream of its own, from its CREATE to its DROP."""

from dataclasses import replace
from statistics import median_low

from .. import api, crowd, layers, workload
from . import readers, tools
from .cursors import from_start
from .definers import Definer

_REQUESTS = 60
_METERS = 9
# Some late rows fall in windows that are still open, and some in closed ones.
_OLDEST_MS = (layers.DELAY_MS + 200, layers.DELAY_MS + 200, layers.DELAY_MS + 2500)


class Story:
    def __init__(self, run, clock, random):
        self._run = run
        self._clock = clock
        self._random = random
        self._definer = Definer(run)
        self._prefix = run.unique("layers") + "_"
        self._layers = layers.on_clock(clock)
        self._numbers = api.numberings(self._prefix)
        self._rows = []
        self._late = []
        self._served_at = {}
        self._sent = []
        self._now = workload.REPLAY_START
        self._reads = []
        self._cursors = from_start(self._prefix + name for name in self._layers)
        self._heard = []
        self._starts_at = 0
        self._accepted_through = 0
        self._on_time_through = 0

    def tell(self):
        """Half way, a copy of one query is created, and another that shared a subquery is dropped."""
        prefix, random = self._prefix, self._random
        creates = [layer.create(prefix, name, self._clock) for name, layer in self._layers.items()]
        creates.append(self._layers["importing"].create(prefix, "twin", self._clock))
        creates.append(layers.LATEST.create(prefix, "latest", self._clock))
        created = self._apply(";".join([layers.create_stream(prefix, self._clock), *creates]))
        self._starts_at = created[-1]["starts_at"]
        self._load()
        self._apply(f"DROP QUERY {prefix}twin")
        copied = random.choice(["by_feeder", "rolling", "both"])
        newcomer = layers.Layer(f"SELECT * FROM {{p}}{copied}", None, (copied,))
        newcomer_starts_at = self._apply(newcomer.create(prefix, "newcomer", self._clock))[0]["starts_at"]
        joined_at = self._now if self._clock == "history" else newcomer_starts_at
        self._cursors[prefix + "newcomer"] = 0
        self._load()
        is_abrupt = self._clock != "live" and random.random() < 0.5
        until = self._end_abruptly() if is_abrupt else self._let_all_close()
        goal = readers.Goal(until, self._accepted_through + 1000)
        self._run.insist(f"the results of {prefix}", lambda: self._follow(2, goal))
        afresh = readers.read_afresh(self._run, random, list(self._cursors), goal)
        self._run.recorder.write(
            "story",
            prefix=prefix,
            clock=self._clock,
            starts_at=self._starts_at,
            rows=self._rows,
            late=self._late,
            holds=self._holds() if self._clock == "live" else [],
            until=until,
            readings=[self._heard, afresh],
            reads=self._reads,
            copied=copied,
            joined_at=joined_at,
            newcomer_starts_at=newcomer_starts_at,
        )
        if not is_abrupt:
            self._drop(self._layers | {"newcomer": newcomer})

    def _holds(self):
        path = f"/v1/streams/{self._prefix}s/holds"
        return self._run.final_reply(path, self._random, lambda url: api.call(url, "GET", path)).body["holds"]

    def _end_abruptly(self):
        """The DROP must give every window that had closed, however far the layers lag."""
        self._send()
        self._apply(f"DROP STREAM {self._prefix}s CASCADE")
        return self._closed_through()

    def _let_all_close(self):
        until = max(row["time"] for row in self._rows + self._late or [{"time": self._starts_at}]) + layers.REACH_MS
        if self._clock == "history":
            self._now += 3 * layers.REACH_MS
            self._send()
        return until

    def _closed_through(self):
        """By the acks alone. A live watermark may have been held, so they say nothing of that."""
        newest = max((row["time"] for row in self._rows), default=0)
        return {"arrival": newest, "live": 0, "history": newest - layers.DELAY_MS}[self._clock]

    def _apply(self, text):
        return self._definer.apply(self._random, text).body["results"]

    def _load(self):
        for _ in range(_REQUESTS // 2):
            self._send()
            if self._random.random() < 0.2:
                self._look_up()
            if self._random.random() < 0.3:
                self._select()
            if self._random.random() < 0.3:
                self._follow(self._random.uniform(0, 0.4))
            self._run.stopping.wait(self._random.choice([0, 0.05, 0.1, 0.1, 0.2, 0.2, 0.3, 1]))

    def _send(self):
        """Stamps differ, and the late rows of a request are those with the lowest."""
        random = self._random
        self._now = self._now + random.randint(0, 700) if self._clock == "history" else api.now()
        drawn = {self._now - random.randint(0, random.choice(_OLDEST_MS)) for _ in range(random.randint(1, 9))}
        earliest = 0 if self._clock == "history" else self._starts_at
        stamps = [stamp for stamp in drawn - {row["ts"] for row in self._sent} if stamp >= earliest]
        if not stamps:
            return
        rows = [self._draw_row(stamp) for stamp in stamps]
        request = (api.records_path(self._prefix + "s"), workload.as_ndjson(rows), api.NDJSON | next(self._numbers))
        attempts = []

        def attempt(url):
            reply = api.call(url, "POST", *request)
            before = {"served_at": self._served_at.get(url), "on_time_through": self._on_time_through}
            times = {"sent": reply.sent, "written": reply.written, "got": reply.got}
            attempts.append({"node": url, "status": reply.status} | times | before)
            if reply.status != api.NO_REPLY:
                self._served_at[url] = reply.got
            return reply

        ack = self._run.final_reply(self._prefix, random, attempt).body
        late = sorted(stamps)[: ack.get("late", 0)]
        self._accepted_through = ack["accepted_at"] + 1
        if median_low(stamps) >= ack["accepted_at"] - layers.DELAY_MS:
            self._on_time_through = self._accepted_through
        if taker := taker_of(attempts, ack):
            self._served_at[taker] = max(self._served_at.get(taker, 0), ack["accepted_at"])
        self._sent += rows
        for row in rows:
            time = ack["accepted_at"] if self._clock == "arrival" else row["ts"]
            saved = row | {"time": time, "accepted_at": ack["accepted_at"]}
            if row["ts"] in late:
                self._late.append(saved | {"attempts": attempts})
            else:
                self._rows.append(saved)

    def _draw_row(self, stamp):
        random = self._random
        meter = random.randrange(_METERS)
        return {
            "ts": stamp,
            "feeder": meter % 3,
            "meter": meter,
            "kw": random.uniform(-9, 9),
            "reg": stamp // 100 + random.randrange(50),
        }

    def _follow(self, seconds, until=None):
        return readers.gather(self._random.choice(self._run.urls), self._cursors, self._heard, seconds, until)

    def _select(self):
        """Any node must have the windows that an ack has closed, and those that another node has given."""
        text = self._random.choice(list(layers.READS))
        name = self._random.choice(list(self._layers) if text == layers.COUNT else ["by_meter", "by_feeder", "peak"])
        through = max(self._cursors[self._prefix + name], self._closed_through())
        source = f"FROM {self._prefix}{name} WHERE window_end <= {through}"
        rows = tools.try_select(self._random.choice(self._run.urls), text.format(source))
        if rows is not None:
            self._reads.append({"query": name, "text": text, "through": through, "rows": rows})

    def _look_up(self):
        """By key, or all rows. Late records count too."""
        meters = self._random.choice([range(_METERS), self._random.sample(range(_METERS), 2)])
        where = f"WHERE meter IN {tuple(meters)}" if len(meters) < _METERS else ""
        wanted = layers.latest(row for row in self._sent if row["meter"] in meters)
        text = f"SELECT meter, ts, reg FROM {self._prefix}latest {where} ORDER BY meter"
        _probe_select(self._run, self._random, "latest_rows", text, wanted)

    def _drop(self, live):
        run, prefix = self._run, self._prefix
        self._probe_catalogs({"s", "latest", *live})
        refused = self._definer.execute(self._random, f"DROP QUERY {prefix}by_meter")
        run.probe("cascades", f"dropping {prefix}by_meter alone", refused, 409, "name_in_use")
        reply = self._definer.apply(self._random, f"DROP QUERY {prefix}by_meter CASCADE")
        readers_ = layers.readers_of("by_meter", live)
        dropped = sorted(name for name in reply.body["results"][0]["dropped_queries"] if name.startswith(prefix))
        wanted = {"dropped": sorted(prefix + name for name in readers_)}
        run.probe("cascades", f"dropping {prefix}by_meter", replace(reply, body={"dropped": dropped}), 200, body=wanted)
        self._probe_catalogs({"s", "latest", *live} - readers_ - {"by_meter"})
        self._apply(f"DROP STREAM {prefix}s CASCADE")

    def _probe_catalogs(self, names):
        pattern = self._prefix.replace("_", "\\_") + "%"
        text = f"SELECT table_name FROM information_schema.tables WHERE table_name LIKE '{pattern}' ORDER BY 1"
        wanted = [{"table_name": self._prefix + name} for name in sorted(names)]
        _probe_select(self._run, self._random, "catalogs", text, wanted)


def taker_of(attempts, ack):
    """The node that took a request, even if its reply was lost. It is None if that could have been any of several."""
    if not ack["duplicate"]:
        return attempts[-1]["node"]
    reached = {each["node"] for each in attempts[:-1] if each["written"] is not None and each["status"] != 429}
    return reached.pop() if len(reached) == 1 else None


def _probe_select(run, random, check, text, wanted):
    sent = api.now()
    rows = tools.try_select(random.choice(run.urls), text)
    if rows is not None:
        run.probe(check, text, api.Reply(200, sent, api.now(), {"rows": rows}), 200, body={"rows": wanted})


def send_crowd(run, random):
    definer = Definer(run)
    prefix = run.unique("crowd") + "_"
    creates = [summary.create(prefix, name, "history") for name, summary in crowd.SUMMARIES.items()]
    creates.append(layers.LATEST.create(prefix, "latest", "history"))
    definer.apply(random, ";".join([layers.create_stream(prefix, "history"), *creates]))
    for body in range(crowd.BODIES):
        request = (api.records_path(prefix + "s"), crowd.as_csv(body), api.CSV | api.numbered(prefix, body), 15)
        run.final_reply(prefix, random, lambda url: api.call(url, "POST", *request))
        totals = f"SELECT count(*) AS n, sum(reg) AS reg FROM {prefix}latest"
        _probe_select(run, random, "latest_rows", totals, crowd.totals_of_latest(body))
        run.stopping.wait(random.uniform(0, 3))
    lines = readers.results(run, random, [prefix + name for name in crowd.SUMMARIES], crowd.UNTIL)
    split = any(name.startswith("#") for name in readers.heavy_queries(run, random))
    run.recorder.write("crowd", prefix=prefix, until=crowd.UNTIL, lines=lines, split=split)
    definer.apply(random, f"DROP STREAM {prefix}s CASCADE")
