# W64: a query that is given up lacks its last notice

Seed 3000002 of `MeasuredSimulationTest` fails since two fixes to forks changed its course. This is open, and has two parts.

1. A fault leaves forks no idle time from 10,614 ms. The query `q4` is then dropped, and given up at 10,500. The manual allows that, but the test's `GivenUp` allows it only where memory is short, so the marked test stops there.
   `experiments/given-up-without-idle-time.patch` would allow it. It loosens a check and has had no review, so it is not applied.
2. With that patch, `q4` gets no `late` notice for 4 rows of its last, unfinished second. Probably `TwinTrack.refresh` drops a stopped twin's open second. If so, other stops have the same fault.
