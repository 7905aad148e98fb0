# Fewer messages at a second's end

## The problem

On [real machines](races-on-real-hosts.md) the last fold ended 45 to 60 ms after a second, and half of the replicas had their last partial only at 110 to 120. We looked for a timer, and there is none on that way.
Nor is it the engine. For the storm's query by meter, dealing a tail of 440 kB takes 2.6 ms, combining a hand 2.3, and merging and closing the whole 7.7.

It is the number of messages. The four queries by meter lie in four shards, and each shard had 16 hands of its own, with two reducers for each. So a folder sent 128 messages at a second's end, and as many again as a shadow.
It sent 48 more for the windows of 200 ms. A packet costs those hosts about 90 µs, so that is 27 ms before any reducer has read one. The simulator prices a frame at 20 µs, and had hidden it.

## The changes

Simulated runs are `simulator/storm --noisy --nodes 48 --cores 2 --rate 10e6 --delay-us 1000 --warmup 4`, with `CostTable.FRAME` raised as shown. **Joined** is when the large shards' quicker replicas have all their hands, in ms after the second.
The simulator charges a frame to the node's one loop, where a real host pays much of it on either core. So the dear frames overstate the queues.

| Change | Price of a frame | Before | After | Verdict |
|---|---|---|---|---|
| A lane's large shards share one way | 100 µs | Joined at 175 in the median second; 1,399 messages a second a node; 20.7 cores | 85; 962; 16.2 | Kept. One run each |
| The same | 20 µs | 47; 1,092; 8.4 | 46; 910; 7.7 | No loss where frames are cheap |
| Eight hands and not 15 | 20 µs | 46 | 58 | Not kept |
| Three reducers for each of 12 hands | 40 µs | 49 to 51, with 3 or 4 seconds of 20 over 80 | 52 to 55, with as many; 9% more CPU | Not kept. Two seeds each. The late seconds that we traced had a late tick |
| The small shards of whole seconds go through reducers too | 60 µs | Their last partial at about 13 | 24, and 356 in one second | Not kept. Their bytes need four more pairs to wait for. One run |
| Windows of 200 ms go through one pair from eight folders on | 60 µs | 860 messages a second a node | 753, together with the row above | Kept. The real fleet sent 9,800 of these a second |
| A shadow's spare for a tick waits for the node's own next partial | Real | 13,452 TCP segments a second | 12,827 | Kept. Twelve nodes in a network namespace, with their clients; one run each. The spare is up to a tick later |

With one way, everything without a key would have met in the first hand, from all shards. So each shard's hands begin at another seat.

Hands used to be sized as if every folder would turn hot. On 113 folders that asked for 56 hands a shard, though a storm has about 24 hot homes. They are now sized for that many, or for the real bytes if those are more.

## Small entries

Shuffled input gives every folder an entry for nearly every query. These are CPU times on one thread, in the median of 100 calls, and were the same in two alternating runs.

| | Before | After | Cause |
|---|---|---|---|
| Dealing 5,000 entries of one group into 16 hands | 2.9 ms | 1.0 | Two buffers for each hand were made for every entry |
| Combining 20 such partials | 52 | 21 to 25 | Entries were first listed by query, and then read in that order, which missed the cache |
| The query by meter: dealing; combining | 2.5; 2.2 | The same | |

## Why the large query has no shard of its own

Half of the whole seconds' queries share a shard with a query by meter, and wait for its reducers. Moving it out would lower their delay by about 30 ms. But its own class has the same bound of 300 ms, so no verdict would change.
A query's size is also unknown when it is created, so it would have to move with its state, and a fork folds in a pass of its own. Shortening the way helps both.

## The bulk on one core

A folder sends the bulk of a large partial ahead, by as long as 25 kB a millisecond would take. That figure came from nodes with several cores. On one core, a shuffled partial of 1.5 MB was finished 20 ms before the end, and merged after it, so it only added work.

One run of 12 one-core nodes changed the rule with each second, since the host stole too much time for two runs to be compared. The figures are medians of 12 to 16 seconds each.

| The bulk goes | Finished at | kB a node after the end: calm; storm | The last fold ends at: calm; storm |
|---|---|---|---|
| By the old rule | -20 ms | 587; 693, and the bulk's 1,150 still to merge | 71; 68 |
| Never | | 1,540; 1,813 | 59; 70 |
| Five times as early | -210 ms | 899; 1,094 | 44; 65 |

The rate is now 10 kB a millisecond for each core, up to the old 25.

The same run gave the optimising compiler `SCHED_IDLE` in every other second. The last fold ended at 59 and 68 ms with it, and at 58 and 65 without, so that is not what folds wait for.

## What is left on one core

One run of 12 one-core nodes at 2.5M/s, with these changes to hands and to the bulk, logged each step of the hot shard's way. These are the ranges over seven seconds of its storm, in ms after the second.

| The last fold | The last dealing | The reducers' last merge, of about 700 kB, takes | Joined | Closed |
|---|---|---|---|---|
| 13 to 37 | 15 to 41 | About 10 at best, and up to 40 in the median reducer | 47 to 66 | About 22 later |

That merge needs about 4 ms of CPU. It probably waits for the core, since the same node is then closing its small shards and writing their windows. The next thing to try is to put dealing and a hand's last merge ahead of that work.
