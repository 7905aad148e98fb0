# Priority: stricter terms, and weights

This is the design of release 0.1.0 (`a65595e`). It was replaced by [credit](credit.md).

## Problem

Admission refused the heaviest producers first. That helps a breaker's relay, which sends little, but promises it nothing: past 100 ms
of excess wait everybody was refused, and so they were when the shards were 2 s behind. With every stream alike,
`experiments/priority.py` had 5 of 481 and 7 of 580 trips refused.

## Design

There are three causes of refusal, and each needed its own rule.

- **The wait on a node.** An offset on the one limit was the first idea. But that limit drops from 200 to 30 ms once a queue has
  stood, and at that moment normal producers would be refused for the backlog that low priority had built. So low priority has a limit
  of its own that tightens sooner, so that the usual one need not.
- **The leader's limit on each producer.** Refusing all of low priority while a limit is set would make the leader lift it, and the
  flood return. Weights keep one control loop, and it cuts low priority first.
- **Memory.** Each priority has its own share, so a flood leaves room above it.

Weights alone would let a light producer of low priority in while a heavy one of normal priority is refused. So any refusal above low
priority shuts that out for 500 ms.

High priority is not unlimited, or one wrong setting would bring back unbounded queues. Only a producer of up to 10,000 rows a second
is protected.

The two rejected rules were reasoned about, and not built. The thresholds are first guesses that passed `PriorityTest` unchanged.

## Result

No trip and no normal request was refused in two runs. The flood got less through: 6.5M and 11.9M rows a second, against 11.6M and 15.1M
with every stream alike, on a busy box. A short queue leaves the node idle at times.
