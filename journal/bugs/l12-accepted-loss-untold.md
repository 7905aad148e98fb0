# L12: an accepted loss went untold if its leader changed

## How it showed

An independent tester of the core lost two of three disks, accepted the loss, and paused the new leader just after its election. Of 34 acknowledged records 27 were gone,
and their windows had no `lost` line and no mark. It first showed with no pause, on busy cores.

## The cause

A leader named the lost end in its first tick if it remembered the operator's word, which only some nodes had, in memory, for 10 s. But its first Raft entry comes before that tick,
and makes the other voters' logs complete. The next election was then an ordinary one, and its winner knew of no loss. Nor did incarnations [jump](l7-two-histories.md).

## The fix

The log already had the fact: the term leaps by 100,000 before any election that uses the word. Each voter now notes such a leap as it applies entries, and keeps it in the
sequencer's state, and so in snapshots, until the next tick. Whoever proposes that tick names the lost end. A vote that comes to need the word after its trial leaps too.

The ticks of an old log do not change, since the loss is still named by the proposal.

## The tests

`LostEndTest.anAcceptedLossIsTold...` pauses or kills the leader, or all nodes, while the others' acknowledgements of its first entry are on their way. `SequencerStateTest` has the snapshot.
My first test stopped the leader once it said that it led. That was too late: in the simulator it had already proposed.

## The cost

A byte in Raft's snapshot. If the missing voter returns between the leap and the election, subscribers are told of a loss that was accepted but did not happen.
