# A window that held a stall was unmarked, though a numbered request never came

**How it showed.** `LandedDelaysTest.orIfItsNumbersShowThatARequestNeverCame` failed after [a waking node began to report at once](a-starting-nodes-refusal-held-late.md). The rule that it broke is new in 0.6.0, so no release had the fault.

**Cause.** A window that holds a whole stall is spared its mark if each producer has a request that was accepted at or after the stall's last sign, with no hole before it.
A request that lay in the paused node is accepted as it wakes. Once the sign came no later than that, such a request was enough, and the hole behind it went unseen. Until then the sign had only happened to come later.

**Fix.** The producer's numbers must have no hole at all since before the stall. It must also have a fresh request that was accepted over the longest patience, 0.5 s, after the last sign, and so was sent after the stall. This can only add marks.

| Also tried | Outcome |
|---|---|
| Ask only that some request with no hole before it came 0.5 s after the sign | It passed the test. An independent reader saw that a late retry of the request before the hole would satisfy it, and `orIfOneIsRetriedLaterAndTheNextNeverComes` then failed on it |
| Report at once only from a node that is starting | Both failing tests pass, since their courses move back. It was rejected, since the fault would stay |
| Let relays hold such reports as long as others | Only the second test below passes |

## A second test, which asserted the old rule

Seed 1 of `MeasuredAlarmSimulationTest` failed at the same commit, for a late row with no mark. Its producer draws a node for each attempt. It sent the row at 8.7 s to a node that had been cut off from all others since 4.5 s,
and that kept it until 13.8 s, through a restart. The producer had got through elsewhere in between, so that node no longer served the stream, and the row was in a `late` notice.

That is [the rule for a node that does not serve](../../docs/time.md#what-you-get), and the test still demanded a mark from any node. The first replacement excused any request that a node kept for 0.5 s, once the producer had been elsewhere for 2 s. [The reader](../runs/changed-tests-0.6.0-final.md) found that looser than the contract, in five ways.

It now demands the notice only if every attempt that could have been in time went to a node that was cut off both ways, and that the producer had left. Everywhere else it demands the mark.
The producer has left a node once it has got through elsewhere, promptly and with no hole, for over 2 s and twice its longest earlier absence. Refusals and lost replies count as use of a node. The seed and the workload are the same, and seeds 1 to 12 pass.

## What is left

A second reading found that a producer whose numbers had all been trimmed for memory passed as having no hole. It no longer does, and that has no test. Two narrow cases remain, and each still gets the stall's notice.
A request that never comes may have been its producer's first at that node, so that nobody awaits the producer. Or a fast clock may make a late retry look fresh, with no higher number after it.
