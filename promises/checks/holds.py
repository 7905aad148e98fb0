"""When the live stream's watermark waited for rows that the cluster held up."""

BOUND_MS = 20_000
# The most that retries are given after the bound.
RETRIES_MS = 8_500


class Holds:
    def __init__(self, events):
        told = (hold for answer in events["holds"] for line in answer.body.get("lines", []) for hold in line["holds"])
        self.spans = sorted(dict(sorted((hold["from"], hold["until"]) for hold in told)).items())

    def clock(self, time):
        """What the watermark trails at this time of the log."""
        return next((start for start, until in self.spans if start <= time < until), time)

    def passed_bound_before(self, time):
        return any(start < time and until - start > BOUND_MS for start, until in self.spans)
