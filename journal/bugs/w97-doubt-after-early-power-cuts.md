# W97: a doubt after power cuts in a new cluster

In seed 97 of `StandbySimulationTest`, every running node lost power at 0, 5.7 and 9.1 s, and one was also down from 8.3 to 14.8 s with a wrong clock. At 15 s the log was put in doubt from 9,075 ms.
No disk had been damaged by then, so `DoubtsOnlyWithCause` failed.

The cause is not confirmed, and nothing was tried. `Elections.doubtOf` counts a voter whose log is not complete as one that lost it. A founder that was down at the founding, and had not yet been admitted
at the next power cut, would look the same.
