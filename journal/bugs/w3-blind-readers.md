# W3: readers of results went blind, and looked live

It was on the first list of known bugs.

## How it showed

| Set off by | Seen |
|---|---|
| One result with a time from 4 January to 17 February 1970 | Every reader of that query gave nothing more, with no error |
| 170 unions of 64 branches | Every client's subscription got 429 |
| 24 inputs of 11 MB with one end, on a 512 MiB heap | No window and no error |
| A partition that cut off an input's three replicas | An alarm over it was blind, while `log_progress` rose and `status` was silent |
| Dropping a reader | `progress` stood still for good on each subscription that named it |

## Cause

A derived stream's writer subscribed and ingested as a user does, and met users' checks and quotas. It answered every error by closing and
beginning again, which turned each permanent error into a silent loop. `log_progress` came from the reader's own shard alone, and a reader's
clock died with its derived stream.

## Fix

- Results skip the check of units, and the writer's subscriptions are not counted as users'. `CREATE` is refused past 10,000 inputs in all.
- An error that is neither retryable nor a sign of another writer ends the stream, and so its readers. `data_lost` is waited out, since a node may
  return or the loss be accepted.
- Large windows are read ahead only into half of the room. The rest wait until they are next. If those of one end pass half of the room and it is full, the readers stop.
- `RootClocks` are the clocks of the queries on streams under a reader. `log_progress` stops at the time when they reached the reader's next window, or its next second.
- `Change.ReaderEnded` keeps those clocks past the derived stream. A name whose reader has ended goes by them, and its next life starts after them.
- If all of an input's replicas are down, the first node that is up names it in `status`.

## Tests

`BlindReadersTest`.

## Considered and dropped

- Leaving an ended reader's clock out of `progress`. The name may be used again on a slower clock, and a cursor would then skip its first windows.
- Capping `log_progress` at the derived stream's watermark. An idle stream is written once a second, so it would have moved in steps.
- Writing a union input by input, with one window in memory. A join could not do the same, and a writer that takes over must walk the rows again.

The first version looked at every input on each delivery, and had no limit on inputs. With 170 wide unions it kept the node's loop busy for minutes.

## Cost

A reader's `log_progress` trails by the delay of its layers. Each ended reader keeps one entry in the catalog until it expires.
