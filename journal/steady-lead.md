# When the lead moves

On 1,008 nodes the lead changed 74 times in 8 minutes ([Y7](bugs/0.7.0-y7-the-lead-never-settles.md)). Nothing in the logs said why, so each change now logs its cause. [The manual](../docs/scaling.md#the-lead) has today's rules.

## Every way that it could move

| Way | In 0.6.0 | Why it went round | Now |
|---|---|---|---|
| The leader stops or is drained, or its port refuses | At once | It did not | The same |
| Silence | After 100 ms, or 200 after a stall of up to 300 ms | A longer stall taught nothing. So each one cost an election, though every voter had them | A voter outlasts the stalls that are common |
| A leader wakes during the trial | The candidate raised the term, which deposed the leader, and the voters that had heard it again refused their votes | Nobody led until the next timeout. Ticks stopped for 1,950 ms once | A trial ends if the leader is heard, and a vote after a trial is not refused for that |
| Its host keeps it waiting | If any one voter was 8 ms quicker at that moment | Among equally noisy hosts one always is. The backoff was each voter's own, so five took some 35 changes to reach its limit | One rule, below |
| It is called slow | To any sound voter | Where the lead makes a node slow, the guard held only for the last leader's probation of 10 s | The same rule |
| It loses its vote, for being slow for 4 s or for sharing a rack | It handed over first | This went round that guard, and brought in fresh voters to repeat it | Another voter goes in its place |
| It resigns, for want of replies or with 500 entries uncommitted | | It was not seen | The same |

## The principle

A change helps only if the successor would not have the same trouble. One node's trouble cannot show that either way, so both rules ask what other voters have been through.

**Silence** (`CommonStalls`). A voter notes its own stalls, and each leader's silences that ended. It probes a leader that it has given up, to learn how long that one lasted. It then waits out the longest stall that has been seen twice, not both times of one leader.
An election needs most voters, so one sick follower of five does not slow a failover. Only the wait for a known leader grows. Elections themselves, and a refused connection, are as quick as before.

**Slowness** (`LeadChoice`). The leader already had every voter's slowness, and every voter has the leader's. So no message is new. It keeps each voter's worst figure, and compares its present one with those.

| Tried or weighed | Verdict |
|---|---|
| Remember stalls for a minute or more, always | Not built. Registering queries stalls every voter, and [that once slowed the next failover](quick-failover.md). The memory is 10 s until a stall shows that it was too short |
| Wait a third longer than the stalls seen, in the long memory too | Two samples are too few. Pauses of 200 to 400 ms that went with the lead gave 3 or 4 changes. Twice their length gives 2 |
| Blame the lead only if the last leader was half as slow | It hands over while its figure is still rising, so each successor seemed far worse: 3 or 4 changes. With a quarter, and 2 s for its figures to fade, there is 1 |
| Slow the whole of the voter's clock | Not built. A split vote would then cost ten times as long, also after a crash |
| Delete the early handover | Not built. A leader alone on a robbed host would stay until it was called slow, which a short spell never is |

## In the simulator

Sixteen idle nodes ran for 120 s, with three seeds each. `SteadyLeadTest` has the same cases.

| Changes of leader | Before | After |
|---|---|---|
| All hosts pause for 20 to 90 ms, about every 0.4 s | 16 to 18 | 0 |
| For 100 to 300 ms, every 2 s | 36 to 39 | 1 or 2 |
| For 200 to 600 ms, every 5 s | 32 to 39 | 1 or 2 |
| A quarter of the hosts at a time lose half their time | 12 to 14 | 0 or 1 |
| Whoever leads loses half its time | 15 to 23 | 1 |
| Whoever leads pauses for 200 to 400 ms, every 3 s | 50 to 56 | 2 |
| Whoever leads has 35 ms added to its links | 25 | 1 |

Every change that is left came in the first 10 s. None can be ruled out, since a leader's first long stall looks just like a freeze.

## On real processes

Twelve small nodes shared three cores, with 40,000 queries and 4,000 to 20,000 records a second. The cores were full, and results were up to 38 s late with either build. These are single runs, of about three minutes.
Before, the lead changed 12 times after the first election: 7 for silence, 2 by handover, and 3 times it was won back. After, it was won back once while the nodes started, and never moved.

On 300 two-core machines the lead did not move in 5 minutes of load. It moved twice while queries were registered. The first was a handover for a wait of 15 ms, and its successor was silent 0.5 s later. So waits during a long request no longer count. That was not run on a fleet again.

## What it costs

- Where all hosts pause for 200 to 600 ms, the ticks now stop for over 400 ms 6 to 14 times in 120 s, and before they never did. An election among 16 idle simulated nodes is nearly free, so there it did help. On 240 real nodes most changes came with a stop of 460 to 710 ms even before any load, and a serving node's pause of that length marks windows in any case.
- A short spell of stolen time is now borne. In one run of `simulator/storm --nodes 48 --cores 2 --rate 2e5 --seconds 30 --noisy --producers 200 --queries 500`, 3 changes became none, and the worst 5 s went from 311 to 341 ms.
- On hosts that all pause, a leader that freezes or is cut off is replaced after twice the common stall, and at most 2 s.
- A robbed leader stays if three of the four other voters were half as slow in the last minute, or while they led in the last ten. If a second leader is robbed just after the first, it stays for 2 s, and for longer if the first has recovered.

## Two things that the simulator showed meanwhile

**Slow windows in the calm.** At e4ded8e53, seeds 1000007, 2000008 and 7000007 failed `Prompt`, with 326 to 452 ms. No election came after their faults had ended. Each had drained nodes that were then killed, and never declared lost. Those still served producers, so the leader kept windows open for about 0.5 s whenever a producer's proof grew old.
[The manual](../docs/failures.md#draining-a-node) says that the cluster waits for such a node until it is declared lost.

**Two unmarked windows.** Both before and after these changes, seeds 26 and 96 of the first 100 with `--delays` failed, as `SHORT_UNMARKED` and `STALL_UNMARKED`. In each a request lay at a frozen node, with no change of leader near it. They look like the known JD3 and JD2, and were not traced.
