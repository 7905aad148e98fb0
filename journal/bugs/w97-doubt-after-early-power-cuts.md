# W97: a doubt after power cuts in a new cluster

In seed 97 of `StandbySimulationTest`, the log was put in doubt though no disk had been damaged, so `DoubtsOnlyWithCause` failed. The standby had no part in it.

There were five voters. One lost power just after the founding, before its log had ever been complete. Then all lost power, and another was paused at the election.
`Elections.doubtOf` counts those two as bad, and allows for a third whose disk was rolled back unseen. Three are a majority, which could have committed what the others never saw.

The voters cannot tell a founder that never joined from one that joined, voted and lost its disk. The log would say which, but the entry that admitted it may be in the very end that is in doubt.
So the notice is false but safe, and we left it. `FoundingDoubtTest` stages the scene, since the seed no longer draws it.
Seed 1000919 has the same course: a founder's disk fails from the start, all lose power, and another voter stays down.
So has seed 7148 at a3b7b681, with no power cut. One founder is cut off as the cluster is founded, a second soon after, and a third crashes. The first returns with a log that has never been complete.

No rule can spare the notice. In a second run the late founder did join, and committed with the slow voter and a third while the other two were cut off. It then lost its disk, and the third's volume was rolled back.
The four voters that return can have the same bytes in both runs, and only the second lost records. To wait for the slow voter would settle it, but five nodes must go on without one.
