# A prompt batch was refused when the log's time jumped

A batch has a deadline 15 s ahead in the log's time. When a clock step of 70 s was believed, a batch that was on its way missed it, and its producers were told that
the records "took too long". Nothing was lost, since the refusal can be retried. `SuspendTest` had passed only because no batch was on its way at that tick, and
[quicker ticks](../rounds.md) changed the phase.

The deadline cannot be waived, since holders count retention from it. So `Packer` now copies such a batch again, under a new id and deadline. It does that only while the batch
is younger than a stall by the steady clock, so that a node which wakes from a long pause does not log what its producers gave up on.
