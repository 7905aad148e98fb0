"""A subscriber that keeps whole cursors, and resumes on another node whenever its own fails it."""

import json
import time

from .. import api


class Subscriber:
    def __init__(self, name, queries, urls, random):
        self.name, self.queries = name, queries
        self.lines = []
        self.log_progress = 0
        self._urls, self._random = urls, random
        self._cursors = {query: {"after": 0} for query in queries}
        self._progress = None

    def follow(self, is_done):
        while not is_done(self):
            with api.subscribe(self._random.choice(self._urls), dict.fromkeys(self.queries), 3, self._cursors) as lines:
                for text in lines if lines.status == 200 else ():
                    self._take(json.loads(text))
                    if is_done(self):
                        break
            time.sleep(0.1)
        self.lines.append(self._progress)

    def _take(self, line):
        if "progress" in line:
            self._move_all(line)
            return
        self.lines.append(line)
        if "query" in line:
            self._lift(line["query"], "after", line.get("window_end") or line.get("lost", {}).get("to"))
            self._lift(line["query"], "notices_after", line.get("at"))

    def _move_all(self, line):
        self._progress = line
        self.log_progress = line.get("log_progress", line["progress"])
        for query in self.queries:
            self._lift(query, "after", line["progress"])
            self._lift(query, "notices_after", line.get("notice_progress"))
            self._lift(query, "witness", line.get("witness"))
            for field, source in ("after", "after"), ("notices_after", "notices_after"), ("life", "lives"):
                self._lift(query, field, line.get(source, {}).get(query))

    def _lift(self, query, field, to):
        if to is not None:
            self._cursors[query][field] = max(self._cursors[query].get(field, 0), to)
