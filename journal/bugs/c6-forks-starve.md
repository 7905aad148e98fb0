# C6: forks starved, and recovery fell behind

It was on the first list of known bugs.

**How it showed.** 90 heavy queries stood up to 79 s late while their nodes used 3 of 8 cores: the background threads computed for 37 s and slept for 350 s.
Forks whose queries had long been stopped held the log's cut. After a restart of all nodes the lag first grew.

| Cause | Fix | Test |
|---|---|---|
| A thread rested for each byte that it made, whatever the cores did | No rest under half of the cores, and at most three times the task's CPU time | `GivingWayTest` |
| A party paid for its CPU time, and not for its rest | It pays for both | `FairSchedulerTest.aPartyPaysForItsRests` |
| Turns to pull batches or copy checkpoints went to whoever asked at the right moment | `ByteQuota` serves in order. Small claims have their own room. Newborns go first, since their parents' checkpoints wait | `ByteQuotaTest`, `InboxTest` |
| A turn covered 64 ticks, so an alert could gain less than real time | 400, within the same bytes | |
| A fork asked for a checkpoint's turn only as it stepped | One that is overdue waits in line | |
| A newborn whose queries were all given up had to load and save its parent's state | It is finished at once | `ForkTest.aForkThatIsGivenUpAtBirth...` |
| Reruns were served as they came, and lapsed before they were asked for again | The oldest goes first, and the asker says how long it will wait | |
| A founding shard's rerun apart queued behind every fork | It runs on the ordinary threads | |
| A replica used its own checkpoint only after every other had answered | It starts after 1.5 s, and may still jump | |

The rows with no test come from reading and from traces of real restarts. The seeds cover them only as far as `Converges` does.

**A wrong guess.** The stall looked like a lack of CPU on a busy machine, but it came on quiet cores too.

**What is left** is in [K29](k29-tiny-memories.md).

**Cost.** A crowd of forks weighs more on its node's other queries, through the collector. That was not measured again.
