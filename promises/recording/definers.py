"""Clients that create and drop things, and at once ask other nodes about them."""

import itertools

from .. import api, workload
from .producers import Request
from .run import GaveUp


class Definer:
    """Numbers every statement, so that a copy held up in a paused node cannot undo a later one."""

    def __init__(self, run):
        self._run = run
        self._id = run.unique("definer")
        self._numbers = itertools.count()

    def set_up(self, random):
        run = self._run
        self._apply(random, workload.create_stream(run.stream))
        self._apply(random, workload.create_stream(run.brief_stream, workload.BRIEF_RETENTION_MS))
        self._create(random, run.brief_query, "sliding", workload.BRIEF_RETENTION_MS)
        for template in workload.QUERIES:
            self._create(random, run.prefix + template, template)
            run.standing.append(run.prefix + template)

    def churn_query(self, random):
        """Takes one name through one to three lives."""
        run = self._run
        name = run.unique("churn")
        for life in range(random.randint(1, 3)):
            template, other = random.sample(sorted(workload.QUERIES), 2)
            text, created = self._create(random, name, template)
            with api.subscribe(random.choice(run.urls), {name: 0}) as lines:
                found = api.Reply(200, lines.sent, api.now()) if lines.status == 200 else lines.whole()
            run.probe("no_404_after_create", f"subscribing to {name}", found, 200)
            if life == 0:
                run.churned.append(name)
            run.probe("repeated_statements", text, self._execute(random, text), 200, body=created.body)
            clash = workload.QUERIES[other].create(name, run.stream)
            run.probe("names_in_use", clash, self._execute(random, clash), 409, "name_in_use")
            run.stopping.wait(random.choice([0, 0.3, 2, 5]))
            self._drop(random, name)

    def create_stream(self, random):
        run = self._run
        name = run.unique("stream")
        self._apply(random, workload.create_stream(name))
        Request(run, random, name, "unnumbered").send(random.choice(run.urls))
        described = api.call(random.choice(run.urls), "GET", f"/v1/streams/{name}")
        run.probe("no_404_after_create", f"describing {name}", described, 200)

    def fail_halfway(self, random):
        run = self._run
        name = run.unique("never")
        text = f"{workload.create_stream(name)}; DROP QUERY {name}_missing"
        run.probe("all_or_none", text, self._execute(random, text), 404, "unknown_query")
        described = api.call(random.choice(run.urls), "GET", f"/v1/streams/{name}")
        run.probe("all_or_none", f"describing {name}", described, 404, "unknown_stream")

    def _create(self, random, name, template, retention_ms=None):
        text = workload.QUERIES[template].create(name, self._run.stream, retention_ms)
        asked = api.now()
        reply = self._apply(random, text)
        starts_at = reply.body["results"][0]["starts_at"]
        self._run.recorder.write("life", name=name, template=template, starts_at=starts_at, sent=asked, got=reply.got)
        return text, reply

    def _drop(self, random, name):
        text = f"DROP QUERY {name}"
        asked = api.now()
        reply = self._apply(random, text)
        self._run.recorder.write(
            "drop", name=name, ends_at=reply.body["results"][0]["ends_at"], sent=asked, got=reply.got
        )
        if random.random() < 0.5:
            self._run.probe("repeated_statements", text, self._execute(random, text), 200, body=reply.body)

    def _apply(self, random, text):
        reply = self._execute(random, text)
        if reply.status != 200:
            raise GaveUp(f"{text} got {reply}")
        return reply

    def _execute(self, random, text):
        numbering = api.numbered(self._id, next(self._numbers))
        return self._run.final_reply(text, random, lambda url: api.sql(url, text, numbering))
