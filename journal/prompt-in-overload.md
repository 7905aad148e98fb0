# Keeping accepted records prompt in an overload

There were two problems: cores that are full of rows, and cores that are full of connections.

## Rows

One node on one core had 10,000 queries, 120 producers that abandon refusals and 60 subscribers, and was offered 12M records a second. Credit settled at 6 to 12 MB, and folds waited 140 ms at the median and 450 at worst.
It lends what all cores could work off in 115 ms, but folding gets only a third of a small node's core. And it learns only from requests that have finished, so it overshoots at the onset.

Earlier trials of a lower target [failed](credit.md), because producers that retry then never caught up. Those now say that they prefer to wait, so the others can have a rule of their own. Their bytes under way, times the measured
CPU time of a byte, may come to a period and 10 ms. That needs no learning.

| One run each, on a shared machine, after 15 to 20 s of calm | Median second, ms | Worst second | Slowest acceptance | Accepted |
|---|---|---|---|---|
| Before | 385 | 715 | 350 | 6.2M/s |
| The cores can be booked | 280 | 735, at the onset | 128 | 6.1M/s |
| And less of them while folds take longer than a round | 280 | 543 | 114 | 4.9M/s |
| And the folding thread at the usual priority | 280 | 523 | 178 | 6.0M/s |
| Less by the square, with 10M/s offered after 30 s of calm | 240 | 373 | 176 | 6.1M/s |
| From a period and not a round, and only a period in line while the cores are booked | 198 | 281 | 140 | 6.7M/s |

The second row's onset was the compiler, which took a quarter of the core. A rule by CPU time cannot see that, so the third also looks at how long folds take.
The last row leaves the core idle for 5% of the time, and its storm passes. Its verdict still fails on the first second of the calm, at 655 ms.

On three nodes the slowest acceptances, of up to 680 ms, were small requests whose producers were changing way. Each such change waits for a reply, and a way was kept for only 100 ms, which is less than a reply then takes.
For a second after any 429, these producers now keep their way while they have a request under way. Such waits fell from 180 a second to 10, the slowest acceptance to 275 ms, and the worst 5 s from 899 to 579 ms, with 16M and 14M/s offered.
What is left is the one thread that folds, and also merges and closes windows for primaries and spares alike. Folds waited 55 ms for it at p90.

With the whole mix, three one-core nodes are full in the calm. They then refused 6,000 requests of 17 rows a second, which saved nothing. So a request of under 1 KiB never finds the cores booked. That was not measured again.

## Connections

8,000 connections each sent 200 rows to one cold core, 100 ms after each reply. The p99 was 3.7 s. The queue was in the sockets and in the HTTP thread, where credit does not look.
Refusing does not shorten it, since a refusal costs what an ack does and the client is back 100 ms later. By Little's law somebody must wait, so it should be those who are refused.

| Change | Median, ms | p99 |
|---|---|---|
| Refuse past 1,024 waiting connections a core, and hold each refusal for the time by which its retry was already spread | 121 to 142 | 410 to 725 |
| And 256 while refusals are being held | 31 to 47 | 87, 116, 119, 184, 288, 313 |
| But only while the served and the held come to over 1,024 | 42 to 65 | 169, 170, 205, 232, 458, and 3,111 beside a build |
| And refusing the last of each wave too, which was not kept | 34 to 59 | 111, 128, 158, 272, 348, 484 |

These count from the third second of a JVM with no warm-up. A limit of 256 from the start would refuse a thousand gateways that all send on the minute, which one core serves in 100 ms.

The second row was a mistake. In the storm a one-core node has 333 producers, whose next requests release their held refusals. So they alone were refused fast enough to keep the limit of 256 on, and lost 4,000 requests a second to it.

| Option | Why not |
|---|---|
| A limit that follows the rate of replies | With distant disks it would take their time for a queue, and shrink to its floor |
| Refuse by a request's age | Every pause of a healthy node would cause refusals, and so marks |
| Count requests, not connections | A few producers with deep pipelines are no crowd |

Each refusal had also filled in a stack trace for every stage that followed its future, which was 5% of the loop in a collapse. `Loop.whenDone` no longer passes failures on.
