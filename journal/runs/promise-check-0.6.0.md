# A promise check of 0.6.0: sick machines, and a roll from 0.5.0

A model that wrote none of the code recorded what clients sent and got back from real nodes, and judged it with a reference of its own. The machine was overloaded, so it judged answers and not delays.

## The runs

Twelve streams had a delay of 2 s, and each had one kind of producer, at five requests a second. Each had a count on measured time, one on `accepted_at` and an alert. Runs C and D added windows of 15 s. Two subscribers followed them all.

| Producers | How they sent |
|---|---|
| With an id, one request at a time | Failing over after 0.6 s; waiting at one node; round robin; moving to the next node every 2.4 s; turning to a node once it was frozen; once in 3 s; and three of these on one stream |
| With an id, several in flight | To one node first, and round robin |
| With a new id for each request | Round robin |
| With no id | To one node, and round robin |

| Run | Commit | Nodes | Faults |
|---|---|---|---|
| A | ab521556 | 3 | Followers, the leader and all nodes were frozen for 2 to 26 s, and killed and started again |
| B | 362e340d and ab521556 | 3 | A roll from 0.5.0, back and forward, and `finalize`. Four freezes and three kills came in the roll, and more before and after `finalize` |
| C | 14680627 | 3 | As A |
| D | 14680627 | 5 | Freezes of 1.5 to 6 s of one node and of all, and kills |

## Verdicts

| Promise | What was checked | Verdict |
|---|---|---|
| 1, Saved | Each of 39,024 acknowledged requests is in every node's log once, at its offset and time. One with no answer is there whole or not at all | Kept in all runs. Power cuts and lost disks were not checked |
| 2, Final | Windows come in order, once, equal to the reference, and the same for both subscribers | Kept in all runs |
| 6, Never silently stale | Each subscriber had a line, an error or a closed connection, or timed out after 3 s at a frozen node. Every error was retryable | Kept in all runs. The pace of 100 ms was not checked |
| 9, a row sent on time to a serving node counts on measured time, or its window is marked | About 38,000 rows, for each subscriber | Kept in all runs, for every kind of producer |
| 9, a window on `accepted_at` is marked if a serving node's stall may have changed it | The windows in which a delayed request was due, and in which it landed | Kept in all runs. **Broken** at 14680627 by a gateway that catches up slowly ([W98](../bugs/w98-short-window-holds-the-stall.md)). 4c8feb51 fixed that, and the same gateway then had every short window marked |
| 9, a request that lay unread at any other node is told | A notice covers the wait, and the landing is marked | **Broken** at ab521556, once in run A and once in 84 further waits. Both came soon after an earlier stall of the stream. Kept at 14680627, in runs C and D and in 98 further waits. 6b10d3db had changed how such a wait is dated |
| 9, any other node delays, marks and blinds nothing | | Not checked. Streams whose producer had failed over had no mark on measured time, but see below |
| 9, serving for 5 minutes or twice the pause, and through restarts | | Checked only through restarts, and with a pause of 3 s |
| 10, Told | Every row counts on measured time or is in a `late` notice, and the notices' counts add up exactly | Kept in all runs |
| [Time](../../docs/time.md): no mark on measured time for a producer that gets through elsewhere | | Kept in runs A, B and D. **Broken** in C, on the safe side: a node woke after 26 s with one stale copy in its socket, and 6 windows were marked |
| Time: `status` names the silent node and its producers | | Kept, as read in run A |
| Time: stated progress, watermarks that follow the data, alarms, 429s, partitions and clock steps | | Not checked |

In run D a request waited 1.25 s at a node that was starting. Its notices left out 0.15 s of that, and every window was marked.

A producer with no id behind a balancer had most of its windows on measured time marked while a fault came every 17 s or so. Its address is awaited for 15 s after each, so the holds run into their bound.

## After the fixes

Runs C and B were repeated at 5463c329 with new seeds, and 21,206 more acknowledged requests. Every check of promises 1, 2, 6, 9 and 10 above was kept. Needless marks were not judged again.

## The roll in a storm

`python3 -m promises roll`, with 2,000 records a second and 100 queries, kept all six of its checks at ab521556. It checked 9,147 windows, and the worst second's p99 was 735 ms.
