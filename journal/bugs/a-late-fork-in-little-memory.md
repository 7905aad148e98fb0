# A fork is late while others catch up (open, part of K29)

`simulator/run 3186` fails `Prompt`: one alert of a fork comes after 602 ms, three seconds after the last fault. The nodes plan on 232 kB, and about 80 forks have been made.

The trace shows that other forks were still working through the log by reruns, up to 6 s behind. The wait for a crowd of late folders played no part, since the crowd stayed at one.
The likely cause is that this fork had no live partial, and waited for a turn to ask for one behind the forks that were catching up. That has not been confirmed.

The seed has since taken another course, and passes. `ForkTest.aCrowdOfForksInLittleMemoryKeepsUp` is the scene that shows forks falling behind in so little memory.
