# What the fixes of 0.5.0 cost

Commits 71131938 and ac84ee23 ran alternately, three times each, on a quiet 32-core EPYC VM. No result was wrong or missing.

At 10 million records a second, the storm's worst 5 s were 271, 140 and 119 ms on 0.4.0, and 461, 151 and 146 ms on ac84ee23. The calm's were 527, 203 and 195 ms, against 615, 220 and 167. In the two pairs that passed, alerts were 10 and 23 ms slower, and acknowledgments 8 and 9 ms.
The first pair failed on both sides, and by more on 0.5.0. Neither difference has been traced.

With the leader of five nodes killed, 0.4.0's worst seconds were 651, 199 and 313 ms, and 399, 140 and 181 ms on its return. [Those of 0.5.0](figures-0.6.0.md#one-node-of-five) were no worse.
Pauses and large fleets, which [W63's fix](../bugs/w63-idle-nodes-stall-marked-late.md) slows, were not measured.

The storm was run again in the same way for 5ff8f62c, and the manual of 0.5.0 has each run. It was about 10 ms slower and took 7% more CPU. Two of its three calms missed 300 ms, and none of 0.4.0's. That has not been traced.

To trace it, 6bc219cd, which has the same code, ran five more times beside 0.4.0, with the same calm and a storm of 5 s. All ten runs passed. The calm's worst 5 s were 171, 155, 204, 187 and 199 ms, against 180, 206, 171, 162 and 195 on 0.4.0. No stage of the delay stood out, and the nodes used as much CPU in the calm. So the misses did not repeat, and their cause is still unknown.

Commit fc9bb36c ran the storm alternately with 0.4.0, three times each. No result was wrong or missing, but each passed only once. The host took much of the VM's time in the first three runs, whose worst 5 s were 14,207 and 1,519 ms on 0.4.0, and 13,503 ms on fc9bb36c. The last run of fc9bb36c had a quiet host, and missed in the calm with 311 ms. These runs do not show what the fixes cost.

Commit 0bca98d0 ran the storm in the same way, on a quiet host. All six runs passed the verdict, with no result wrong, missing or marked. In the storm its nodes used 4.78, 4.82 and 4.64 cores,
against 4.49, 4.82 and 4.83 for 0.4.0. The worst 5 s were not kept. The storm with a killed leader was not run again.
