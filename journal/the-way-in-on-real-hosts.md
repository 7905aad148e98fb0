# The way in, on real hosts

## The question

On [48 and 300 machines](races-on-real-hosts.md), two thirds of a result's delay was its second's slowest request, and the worst seconds had acks of 1 to 2 s that no node's trace explained. One machine does not show them.
Where do those requests wait, and is 0.6.0 better or worse than 0.5.0 on the same hosts? Each fleet below was the smallest that could answer what the one before had left.

## The method

Temporary logging gave each slow request's attempts in the client, and its holds and hops at each node. A small program beside each node and driver logged every core's stalls and stolen time, and sent a bare UDP echo 50 times a second.
Another sampled each thread's CPU and the host's packets by 25 ms of the second. All nodes had two cores, the storm went from 2M to 10M records a second, and no run had a wrong or missing window. **None passed the verdict.**

Fleets differ far more than builds do: the median host lost from 2 to over 10% of its time. So a rule was switched on and off every 5 or 15 s within one run, where that was possible.

| Fleet | Drivers | Asked | The storm's worst 5 s; the calm's |
|---|---|---|---|
| 48 | 3 of 8 cores | Where requests wait, and 0.5.0 between two runs | 519; 1,375. Then 0.5.0: 839; 1,407. Then 2,895; 3,999 |
| 48 | 10 of 4 | What is left with more drivers, and what each race gains | 2,335; 923. On the warm nodes: 547; 847 |
| 48 | 8 of 4 | What avoiding robbed hosts gains | 1,183, with the rule off; 1,943 |
| 48 | 8 of 4 | Whether second nodes end the wait at a storm's move | 847; 1,495 |
| 300 | 10 of 4 | The same at full size | 515; 1,711 |
| 100 | 10 of 4 | Whether a steadier lead and first homes mend the start | 603; 1,383, with no marks |

## What it was not

- **Lost packets.** No driver sent a SYN twice, and they had at most 8 time-outs in a run.
- **Long stalls.** Hosts that lost 10 to 30% did so in slices of 15 to 30 ms, and hardly any slice passed 50. `stolen-time` has slices of up to 100 ms, and so taught the races to look for the wrong thing.
- **The races' own cost,** as far as one run can tell. With shadows, the third replica's feed and the tree's second ways switched off in turns, the median second was 367 to 453 ms, against 399 with all on. That is noise.

## What it was

**The drivers' machines.** The acks of 1 to 2 s were theirs. Three drivers each passed 17,000 packets a second, which took a whole core in the tunnel. When their hosts then took a third of their time, the bare echo itself had a p99 of 0.6 to 1.2 s.
Ten drivers leave room. But the verdict counts a second's slowest request, so one driver that loses 45% still decides it. That happened in the fourth fleet and the sixth.

**The same few homes, for minutes.** In the second fleet, three nodes held the slowest request of nearly every second for 100 s. They lost 26 to 35%, and kept their producers, since their stalls were too short to count and their delay was under 64 ms.
We had believed that stolen time moves too fast to choose by. It does move, but over tens of seconds. This is the stolen time that the next second brought, in that fleet:

| The 24 homes are | Their mean | The worst of them, in the median second |
|---|---|---|
| The first 24 | 14% | 55% |
| Those with the fewest stalls of 8 ms or more, over 3 s | 8.7% | 31% |
| **Those with the least stolen time, over 3 s** | 4.9% | 14% |
| The same over 1 s; 8 s; 20 s | 4.7; 5.4; 6.0% | 16; 17; 23% |

So the kernel's own count is the signal. The leader names the robbed nodes, since a home that judged itself would need the fleet's figures, and all nodes must rank homes alike. A logged order of homes would move fewer producers than a set does, but it would go stale as duties move.

| A second's p99: median; 85%; worst | Blind | Avoiding robbed hosts |
|---|---|---|
| 48 machines, 48 seconds each | 351; 547; 1,031 | 337; 419; 563 |
| 300 machines, 35 seconds each | 234; 287; 323 | 205; 244; 567, which was the onset |

On 48 machines the better half also has replicas, voters and subscribers, and became 50 to 62% busy. So the median gained little there. Keeping second feeds off robbed hosts came later, and is in the second row only.

**Spills.** A request that was passed on first waited 50 to 150 ms for its predecessor's reply, and often went to another robbed node. A producer that follows advice is now only told to move. That was not measured alone.

**A refusal that never ended.** After one `out_of_order`, a producer that sent every 20 ms had each new request follow an attempt that was already doomed. So all its requests were sent twice, for tens of seconds. That was 6% of the storm's slow requests, and 14,000 of 63,000 in a run with two changes of leader.
Followers are now sent again as soon as their predecessor is.

**Each move of the storm.** A region's 25 producers share a calm home, and sent it 56 MB/s until its replies had moved them. A request then waited 75 to 226 ms for credit at 10 moves of 12. With a second node named beforehand, the five moves of the next fleet had 2 to 76.
Spreading each region over eight homes all the time would do the same, but it multiplies every calm partial.

**Changes of leader.** On 300 machines the lead changed four times in the load's first 5 s, and again just as ten drivers asked for `status` at the onset. Each cost 250 to 600 ms, which is enough to mark windows. The leader had been late through its own work, which goes with the lead.
Now only a wait that the loop's CPU time does not explain counts, and `status` is answered between ticks.

**The first requests.** They entered at 200 of the 300 nodes, which all folded with cold code and new connections. A new producer now asks for a node of the first pool. A redirect of its first request would serve clients that send at once too, but 0.5.0's would take it for a failure.
With this and the steadier lead, the 100 machines' first second had its slowest batch at 297 ms and its slowest shard at 125, against 1,129 and 841 on the 300. Its delay was that of three drivers which lost 50 to 58%.

## The brief's run

Do the steadier lead and first homes let 300 machines pass, and what does a rack that is lost at the peak cost? No smaller fleet is the brief's.

Both runs are of 605cb0ab with no added logging, for 20 + 30 s. The ten drivers were the least robbed of 22, in a test of 12 s. The median node lost 5%, and the worst tenth over 22%. The leader never changed. **Both failed the verdict.**

| Delays in ms | New nodes, seed 30071 | The same, with a rack frozen 15 s into the storm, seed 30072 | The first run on 300 with races | The limit |
|---|---|---|---|---|
| The storm's worst 5 s; the calm's | 443; 587 | 535; 2,063 | 2,175; 2,111 | About 18 |
| A whole second's result: typical; slowest 1% | 166; 433 | 203; 523 | 431; 2,127 | |
| An ack: typical; slowest 1% | 47; 101 | 55; 136 | 69; 730 | About 11 |
| A second's slowest request, until accepted | 100; 359 | 146; 397 | 289; 1,903 | About 6 |
| From the window's end: partials arrived | 17; 89 | 18; 207 | | |
| Closed | 57; 180 | 55; 298 | | |
| Decoded | 54; 104 | 53; 234 | 141; 321 | About 12 |
| Nodes that folded; cores used of 600 | 39; 38 | 50; 39 | 113; 50 | |
| Time stolen from the drivers | 1 to 16% | 2 to 35% | 4 to 41% | |
| Windows marked | None | 466,777 | 70% | |

The earlier run was on other hosts with four drivers, so the columns do not measure the changes. The limits are those of [the first table](where-the-time-goes.md#the-runs). The table of each phase's machines was not made again.

- The slowest request is still two thirds of the delay, and nearly all of its spread. In the worst second an ack took 435 ms while no batch took over 102, so it waited at a driver or on the way. Without the logging we cannot say which.
- In the load's first second, the slowest fold ended at 226 ms. That is a cold start on a warmed node.
- From the freeze on, no second passed 385 ms. The second run's calm was a driver's, which sent 1.6 s late.

## What is left

- **The whole second's burst.** Nearly all slow requests are sent from 25 ms before a second's end to 200 ms after it. A hot home then has 12% of its two cores idle, and its loop waits twice as long as it runs.
- **Messages.** A packet costs these hosts about 90 µs. Replicas send 30,000 spans a second to subscribers' nodes on 48 machines, and 65,000 on 300, since each client picks its own 32 nodes. Subscribers could ask for a home as producers do.
- A producer's first connection is closed if it sends nothing for 20 s.

## On one machine

The 24 one-core nodes ran alternately with 0.5.0 at f1a9b4f0, on a VM whose host was busy. No run passed, and none that ended had a wrong or missing window. No quiet run shows whether this build is better or worse there than the one before it.

| In order | The storm's worst 5 s; the calm's | Marks | The VM's wait for its host |
|---|---|---|---|
| 0.5.0 | It ended early, for a reason that was not recorded | | 35 s |
| 0.6.0 | 297; 595 | No | 108 s |
| 0.5.0 | 3,311; 4,703 | Yes | 197 s |
| 0.6.0 | 4,831; 5,599 | Yes | 276 s |
| 0.5.0 | 987; 4,767 | Yes | 65 s |
| 0.6.0 | 377; 3,039 | Yes | 150 s |
