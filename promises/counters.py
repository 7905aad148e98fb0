"""The steps of a counter of whole numbers from 0 up, by the table in docs/aggregates.md."""

from dataclasses import dataclass, field


@dataclass
class _Fall:
    top: int
    lowest: int
    total_before: int


@dataclass
class Counter:
    peak: int
    largest: int = 0
    total: int = 0
    leapt: bool = False
    falls: list = field(default_factory=list)
    usual: int = 0
    fallen: int = 0
    # Of its rises, as (size, ms): the last, and the largest before it.
    latest: tuple = (0, 0)
    record: tuple = (0, 0)
    climbs: bool = False
    stuck: bool = False
    # Its largest marked rise since it last fell.
    marked: tuple = (0, 0)
    # If it has not moved since the end of a deep dropout: that jump, and what it left uncounted.
    comeback: tuple | None = None

    def step(self, previous, reading, ms):
        """The step, which is None if it cannot be known and negated if it is unproven, and whether it gives the mark."""
        largest, deepest_dip = self.largest, 0 if self.climbs and reading > previous else max(1, self.usual)
        if reading >= self.peak:
            step, event = self._rise(reading, deepest_dip)
        else:
            is_dip = self.peak - reading <= deepest_dip and 2 * reading >= self.peak
            step, event = (0, None) if is_dip else self._fall(reading)
        self.total += step or 0
        if step and 100 * (reading - step) <= reading and (100 * largest <= reading if step >= 1000 else not largest):
            event = event or "first"
            if step >= 1000:
                self.largest, step = 0, -step
        if not event and not step:
            self.climbs = not self.stuck and reading < self.peak and (self.climbs or reading > previous)
            return step, self.stuck
        self.fallen = max(0, previous - reading) if event else self.fallen
        self.marked = (0, 0) if reading < previous else self.marked
        return step, self._judge(event, step, ms)

    def _judge(self, event, step, ms):
        if self.latest[0] > self.record[0] and (event != "fall" or not self.record[0]):
            self.record = self.latest
        self.climbs, self.stuck = False, event in ("reset", "leap")
        if event:
            self.latest = (0, 0)
            return True
        is_marked = 0 < 100 * self.record[0] * max(1, ms / max(1, self.record[1])) < step
        if 0 < self.fallen <= step and step > self.record[0]:
            self.fallen, is_marked = 0, True
        known = self.marked if is_marked and step >= self.marked[0] else (step, ms)
        if is_marked and step > self.marked[0]:
            self.marked = (step, ms)
        self.usual, self.latest = max(self.usual, min(self.latest[0], known[0])), known
        return is_marked

    def _rise(self, reading, deepest_dip):
        rise, self.peak = reading - self.peak, reading
        comeback, self.comeback = self.comeback, None if rise else self.comeback
        for index, fall in enumerate(self.falls):
            if 2 * rise > fall.top - fall.lowest and fall.top - reading <= deepest_dip:
                del self.falls[index:]
                return self._end_dropout(fall, reading, rise), "return"
        if 2 * rise > reading and rise > 1000 * (self.largest or reading - rise) > 0:
            self.leapt = True
            return None, "leap"
        self.largest = max(self.largest, rise)
        self.falls = [fall for fall in self.falls if 2 * reading < fall.top + fall.lowest]
        if comeback and comeback[0] <= 2 * rise:
            return rise + comeback[1], "return"
        return rise, None

    def _end_dropout(self, fall, reading, jump):
        if jump <= 2 * self.largest and 2 * fall.lowest < fall.top:
            return jump
        self.peak = max(reading, fall.top)
        counted = self.total - fall.total_before
        beyond = reading - fall.top - counted
        if beyond < 0 < counted:
            return None
        if 2 * fall.lowest < fall.top:
            self.comeback = (jump, jump - max(0, beyond) + self.peak - reading)
        return max(0, beyond)

    def _fall(self, reading):
        top, self.peak, self.comeback = self.peak, reading, None
        if self.leapt:
            self.leapt = False
            return None, "fall"
        if len(self.falls) == 4:
            del self.falls[1]
        for fall in self.falls:
            fall.lowest = min(fall.lowest, reading)
        self.falls.append(_Fall(top, reading, self.total))
        if 2 * reading < top and (100 * reading <= top or reading <= 2 * self.largest):
            return reading, "reset"
        return 0 if 10 * (top - reading) <= top else None, "fall"


def total_of(steps):
    """The INCREASE of one window."""
    if not steps or None in steps or -min(steps) > 10 * max(steps):
        return None
    return sum(map(abs, steps))
