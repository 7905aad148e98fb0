"""Clients that create and drop things, and at once ask other nodes about them."""

from .. import api, workload
from ..alarms import ALARMS
from ..queries import QUERIES, REPLACEABLE
from .producers import Request
from .run import GaveUp


class Definer:
    """Numbers every statement, so that a copy held up in a paused node cannot undo a later one."""

    def __init__(self, run):
        self._run = run
        self._numbers = api.numberings(run.unique("definer"))

    def set_up(self, random):
        run = self._run
        brief = f"{workload.BRIEF_RETENTION_MS} ms"
        self.apply(random, workload.create_stream(run.stream, "accepted_at"))
        self.apply(random, workload.create_stream(run.brief_stream, retention=brief, priority="low"))
        self.apply(random, workload.create_stream(run.replay_stream, "seen", priority="high"))
        self.apply(random, workload.create_stream(run.unread_stream))
        self.apply(random, workload.create_table(run.stream))
        self.create(random, run.brief_query, "sliding", retention=brief)
        self.create(random, run.replay_query, "measured", run.replay_stream)
        for template in QUERIES | ALARMS:
            self.create(random, run.prefix + template, template)
            run.standing.append(run.prefix + template)
        run.alarms += [run.prefix + template for template in ALARMS]
        self.create(random, run.replaced_query, REPLACEABLE[0])
        run.standing.append(run.replaced_query)

    def churn_query(self, random):
        """Takes one name through one to three lives."""
        run = self._run
        name = run.unique("churn")
        for life in range(random.randint(1, 3)):
            template, other = random.sample(sorted(QUERIES), 2)
            text, created = self.create(random, name, template)
            with api.subscribe(random.choice(run.urls), {name: 0}) as lines:
                found = api.Reply(200, lines.sent, api.now()) if lines.status == 200 else lines.whole()
            run.probe("no_404_after_create", f"subscribing to {name}", found, 200)
            if life == 0:
                run.churned.append(name)
            run.probe("repeated_statements", text, self.execute(random, text), 200, body=created.body)
            clash = QUERIES[other].create(name, run.stream)
            run.probe("names_in_use", clash, self.execute(random, clash), 409, "name_in_use")
            run.stopping.wait(random.choice([0, 0.3, 2, 5]))
            self.drop(random, name)

    def create_stream(self, random):
        run = self._run
        name = run.unique("stream")
        self.apply(random, workload.create_stream(name))
        Request(run, random, name, "unnumbered").send(random.choice(run.urls))
        described = api.call(random.choice(run.urls), "GET", f"/v1/streams/{name}")
        run.probe("no_404_after_create", f"describing {name}", described, 200)

    def renew_stream(self, random):
        """Takes a stream's name through two lives."""
        run = self._run
        name = run.unique("renewed")
        for _ in range(2):
            self.apply(random, workload.create_stream(name))
            body = workload.as_ndjson(workload.draw_rows(random, "", 1, api.now()))
            headers = api.NDJSON | next(self._numbers)
            reply = run.final_reply(
                name, random, lambda url: api.call(url, "POST", api.records_path(name), body, headers)
            )
            reply.body = {"first_offset": reply.body.get("first_offset")}
            run.probe("dropped_streams", f"the first record of {name}", reply, 200, body={"first_offset": 0})
            self.apply(random, f"DROP STREAM {name}")
            read = api.read_lines(random.choice(run.urls), api.records_path(name))
            run.probe("dropped_streams", f"reading {name}", read, 404, "unknown_stream")

    def fail_halfway(self, random):
        run = self._run
        name = run.unique("never")
        text = f"{workload.create_stream(name)}; DROP QUERY {name}_missing"
        run.probe("all_or_none", text, self.execute(random, text), 404, "unknown_query")
        described = api.call(random.choice(run.urls), "GET", f"/v1/streams/{name}")
        run.probe("all_or_none", f"describing {name}", described, 404, "unknown_stream")

    def create(self, random, name, template, stream=None, **settings):
        stream = stream or self._run.stream
        text = (QUERIES | ALARMS)[template].create(name, stream, **settings)
        asked = api.now()
        reply = self.apply(random, text)
        starts_at = reply.body["results"][0]["starts_at"]
        self._run.recorder.write(
            "life", name=name, template=template, stream=stream, starts_at=starts_at, sent=asked, got=reply.got
        )
        return text, reply

    def drop(self, random, name):
        text = f"DROP QUERY {name}"
        asked = api.now()
        reply = self.apply(random, text)
        ends_at = reply.body["results"][0]["ends_at"]
        self._run.recorder.write("drop", name=name, ends_at=ends_at, sent=asked, got=reply.got)
        if random.random() < 0.5:
            self._run.probe("repeated_statements", text, self.execute(random, text), 200, body=reply.body)
        return ends_at

    def apply(self, random, text, timeout=3):
        reply = self.execute(random, text, timeout)
        if reply.status != 200:
            raise GaveUp(f"{text[:500]} got {reply}")
        return reply

    def execute(self, random, text, timeout=3):
        numbering = next(self._numbers)
        return self._run.final_reply(text[:500], random, lambda url: api.sql(url, text, numbering, timeout))
