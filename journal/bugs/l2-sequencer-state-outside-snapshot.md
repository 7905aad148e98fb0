# L2: a restored sequencer made other ticks than a running one

It was on the first list of known bugs.

## How it showed

A reader that was created in the very tick in which its derived stream's readers were stopped got neither rows nor an error. After the next
snapshot, a restart lost the records of an unrelated, newer stream. On three nodes, two exited with `offsets have no gaps`.

## The cause

`DerivedRule` looks only at the streams in its set `restless`. A failed stream left the set once its readers had been stopped, and the new reader
kept the stream alive. No snapshot has the set, and a restore put every stream in it. So a restored voter stopped the reader and dropped the stream,
in a tick that the others made without. Stream ids differed from then on, and nothing compared the voters.

## The fix

- From the third edition, a failed stream stays restless until it is dropped. The late reader is stopped in the next tick, with the stream's error.
- The set is now a function of the view. For a log of 0.2.0, a restore leaves out a failed stream whose watermark had arrived before the last tick.
  That is what the running sequencer did, so such a log replays as it was delivered.

Refusing the `CREATE` was the other way. It fails a whole request for the luck of one tick, and would have left the set unsound.

## The tests

`FailedReadersTest` floods a failing join with new readers. The simulator's new check `Repeatable` makes every tick of every seed a second time, on a
copy that was restored from a snapshot 1 to 13 ticks earlier. It failed that test at once, before the fix.

## The cost

None for a node. The simulator copies the sequencer's state about every seventh tick.
