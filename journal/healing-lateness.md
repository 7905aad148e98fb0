# Falling behind makes no more work

With ordered producers, `bench storm --mix assets --rate 1e6` on three nodes that share 8 cores was 12 s late after a cold start, and still 11 s late in the storm.
We counted, for each second, what the client and the nodes did.

| What lateness caused | How much | Change |
|---|---|---|
| A connection for each request in flight | About 3,000 in the first seconds, for 1,000 producers | A producer's requests follow each other on one connection |
| Less credit, since a copy that waited for busy cores was taken for a full link | 62 KiB, or about 90 requests | A copy must take four times as long as a fold for that. Credit starts at 4 MiB on four cores |
| 429s, each of which bounced the requests behind it and halved its producer's turns | 1,200 to 1,900 a second, for 4 s. Only a third of the load was sent meanwhile | A producer that would retry asks to wait in line |
| Hedged copies | The whole budget of 5%, even in a healthy calm | None while the node serves anything. The budget is deleted |
| Spills and moves at an onset of 16M records/s | Up to 4,400 spills and 1,800 moves a second, for 8 s | A heavy producer has a tag of its own, and small requests do not spill |
| Credit that was cut at each whole second | It fell to a third, and requests waited 400 ms | Slowness of under a second cuts nothing, if the requests prefer to wait and none is being refused |
| Credit that was cut while a restarted node warmed up on the same cores | 330 KiB, and a wait of 1 s | The part of a copy's time that a fold took too is no reason for a cut |
| Requests that followed an abandoned one were sent again | 7,000 a second in `--scenario overload` | They share its refusal |

So order itself was cheap. What made it costly is that a refusal, a spill and a move each cost an ordered producer a round trip, and all three came when round trips were longest.

## What each step gained

One run each, on 8 cores of a machine that ran other work. Figures are the p99 of the worst 5 s, in ms. Each row adds to the one above, and the changes within a row were not measured apart.

| | `assets`: calm | Storm | 16M/s: calm | Storm |
|---|---|---|---|---|
| Before | 12,223 | 10,879 | | |
| One connection, and order on every stream | 2,687 | 234 | 1,327 | 333 |
| Waiting in line, more credit, and [cheaper requests](cheap-requests.md) | 3,775 | 495 | 1,019 | 1,919, with a profiler |
| Own tags, fewer spills and hedges, and no cut for a hiccup | | | 445 | 205 |

The third row had no 429 at 16M/s, but was no better: requests now waited where they had been refused, and spills and hedges grew. We had raised the hedges' savings to 1,000 and asked only that the other node be quicker.
Nodes that are all late differ enough to meet that, and 2,400 copies a second went out.

Then all of it, alternately with the commit before. Two such clusters ran side by side on 32 cores, with 10 s of calm. No result was wrong or missing, and no run met the whole verdict.

| Worst 5 s, ms | Before | After |
|---|---|---|
| `assets` at 1M/s, calm | 20,223; 9,151; timed out | 3,055; 5,823; 3,983 |
| The same, storm | 14,783; 8,319; timed out | 189; 843; 245 |
| 2M/s, calm | 1,071; 5,855; 939 | 499; 435; 385 |
| 20M/s, storm | 8,703; 5,663; 4,959 | 891; 7,487; 439 |
| 10M/s, with two pauses of 2 s | 11,519; 13,823; 12,351 | 2,703; 3,007; 6,463 |

The last row was unordered before and ordered after, so order is no reason for a slow failover. But that failover is still slow, and we did not trace why.

## Options

| Option | Why not |
|---|---|
| Pipeline always | Most HTTP proxies pass pipelined requests on one by one, which is about 40 a second. `Connection: pipelining` is answered only where there is none |
| Keep every request in line for a second | A producer that abandons refused requests would have its accepted ones a second late |
| Retry a 429 within milliseconds | The body is read again each time, and the requests behind it are sent again too |
| Several homes for every tag | Each region's partials would multiply in the calm too, where one home is enough |
| As many homes as a tag's rate needs | Nodes would have to agree on that rate. A producer's own rate looks the same from each |
| Let a node pass over a predecessor that it refused | A hedged copy of that one could still get in elsewhere, and later |

Only the chosen designs were built. A region that is hot through very many light producers still spreads only by spilling.

## Still open

The cold start of `assets` is seconds late, with the driver itself 400 to 700 ms behind. D1 stays: `CrowdTest` had a p99 of 3.7 s on a shared core, where requests wait unread in 8,000 sockets.
`--scenario overload` still misses: three one-core nodes that were offered 6M records/s took 5M, about 1 s late, and up to 7.5 s at the onset. [Both were taken up later](prompt-in-overload.md).
