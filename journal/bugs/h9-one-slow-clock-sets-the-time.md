# H9: one slow clock of three set the time

A model testing faults found it. One voter's clock was an hour slow, and another voter was down. Time then ran at half speed, and rows with right stamps were late.

`AgreedClock` took the median of the clocks that it knew, which of two is the earlier. It doubted the jump for only 5 minutes, and not at all after a slow election.

While some voters' clocks are unknown, it now takes, of those that could be the median of all, the one nearest to the running time. A first draft always did so. After a long shutdown that would have chosen the slowest of three
known clocks, so a running time that is over 10 s old only rules out a median that is behind it. `AgreedClockTest` shows it, also for two fast clocks of five.

A model testing that fix found that after a stall of 2 s, a clock that was 3 s slow was the nearest, and beat two right ones. So any clock up to 10 s past the running time now counts as keeping it.

Another model found that a clock which was 900 ms slow still won, since only a difference of over 1 s counted. Now a median that has fallen behind the running time gives way to any possible one that is nearer to it
(`AgreedClockTest.aClockThatIsOnlyALittleSlow...`).

If all nodes were down for longer than a clock is slow, and only two return, the running time tells nothing. That is [H51](h51-slow-clock-wins-a-tie.md).
