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

    def step_to(self, reading):
        """None if it cannot be known, and negated if it is unproven."""
        is_vouched_for = 100 * self.largest > reading
        if reading >= self.peak:
            step = self._rise(reading)
        else:
            step = 0 if _is_dip(self.peak, reading) else self._fall(reading)
        self.total += step or 0
        if step and step >= 1000 and not is_vouched_for and 100 * (reading - step) <= reading:
            self.largest = 0
            return -step
        return step

    def _rise(self, reading):
        rise, self.peak = reading - self.peak, reading
        for index, fall in enumerate(self.falls):
            if 2 * rise > fall.top - fall.lowest and _is_dip(fall.top, reading):
                del self.falls[index:]
                return self._end_dropout(fall, reading, rise)
        if 2 * rise > reading and rise > 1000 * (self.largest or reading - rise) > 0:
            self.leapt = True
            return None
        self.largest = max(self.largest, rise)
        self.falls = [fall for fall in self.falls if 2 * reading < fall.top + fall.lowest]
        return rise

    def _end_dropout(self, fall, reading, jump):
        if jump <= 2 * self.largest and 2 * fall.lowest < fall.top:
            return None
        self.peak = max(reading, fall.top)
        counted = self.total - fall.total_before
        beyond = reading - fall.top - counted
        return None if beyond < 0 < counted else max(0, beyond)

    def _fall(self, reading):
        top, self.peak = self.peak, reading
        if self.leapt:
            self.leapt = False
            return None
        if len(self.falls) == 4:
            del self.falls[1]
        for fall in self.falls:
            fall.lowest = min(fall.lowest, reading)
        self.falls.append(_Fall(top, reading, self.total))
        return reading if 2 * reading < top and (100 * reading <= top or reading <= 2 * self.largest) else None


def total_of(steps):
    """The INCREASE of one window."""
    if not steps or None in steps or -min(steps) > 10 * max(steps):
        return None
    return sum(map(abs, steps))


def _is_dip(peak, reading):
    return 10 * (peak - reading) <= peak
