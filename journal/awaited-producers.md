# Whom a stream waits for, in 0.7.0

Release 0.6.0 [ended a wait by inference](sick-machines.md): from a producer's habits it concluded that the producer had left a node, or had caught up. Twelve bugs, Z1 to Z12, came from that or from what the inference forgot. This is the rule that replaces it.

## The rule

1. A node serves a sender from its first request. The log lists it.
2. A stream goes on past a silent node only while each sender there has a proof: a request on time with every lower number in the log, or its own word.
3. A sender leaves the list on proof that it has moved, on its own word that it has finished, or when its expectation lapses.
4. Where there is no proof, the stream is held and then marked. No window that holds a stall is spared.

## What is in the log

| Fact | Where | Written by |
|---|---|---|
| Who is served | `SendersChanged` and `SenderFinished` | The leader, from vouches and reports. The voters, from `Sent-Through: end` |
| When that lapses, and whether the sender takes turns | `Expectation` | The node itself |
| When the wait began | The stream's `Stall`, which holes in the numbers are judged from | The voters |
| How far windows are in doubt | `Unsealed` | The leader |
| The proofs | Each producer's last 64 numbers, and its last median stamp | The voters |

So a new leader needs nothing from the last. All that it starts without is how long a sender has already gone with no trouble, which only makes it wait longer.

**One lease for each request was rejected.** It is the simplest form, but it would put an entry in the log for each producer every few seconds. The usual sender, which keeps a pace of under 150 s at one node, now has no entry beyond its name. An entry is made only when a sender stops, starts again, is rare, or takes turns.

**A lease that always ends after 5 minutes was rejected too.** A gateway that knows one node has a request outstanding for as long as that node is away. So a sender that was keeping a pace when its node fell silent never lapses. A pace takes three requests, and counts only a pause that has been seen twice, so that rows by hand do not make one.

**Bounds.** A node names at most 1,024 senders, and has one more with no name for each stream. So the list is bounded by the nodes and streams, and not by the 100,000 producers. A node logs at most 1,024 expectations at a time, and only one such entry is under way.
A producer that moves to a crowded node is still seen to have moved, since its numbers are in the log.

## The classes

| Class | Now |
|---|---|
| `Serving` | Keeps the list. `Sightings` has the reports, and drops those that were overtaken |
| `Proofs` | New. It replaces `Wait.isKeepingUp`, `Wait.hasCaughtUp` and `Serving.isGettingThrough`, which each judged a producer in their own way |
| `Wait` | Only excuses a hold. `landing` and `landingOf` are gone, with `ProducerTable.unbrokenAt` and `hasSkippedSince` |
| `Silences`, `Doubts` | A stream is as overdue as its oldest proof, and no longer as its node |
| `TimedProducers` | Has a `Habit` for each sender, and `Turns`. Its separate list of inherited senders is gone |
| `Recovery` | Stays. It waits for backlogs, which is a question about producers and not about nodes, and replays need it |
| `HoldUps`, `UnmarkedWaits` | Stay. Only a node knows what it has refused or read late |

None of the nine could go whole. Each has a job that the contract asks for, and what was duplicated was the judgement.

## What is still inferred

| Guess | If it is wrong |
|---|---|
| A producer whose numbers all came to one node will not go back to it while it is silent | That request is told in a notice when it lands |
| A producer sends its rows roughly in order of their stamps | Its late rows are told in notices |
| A sender that had missed its turn has stopped | Marks end 5 minutes after its last request, and its backlog is told when it lands |
