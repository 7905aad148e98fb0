# C4: replies were in no account

It was on the first list of known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| 33 unread lists of raised keys, or some dozens of unread `SHOW`s, ended a node | A reply was held whole until it was read, uncharged | `ReplyBudget` charges it to the new `replies` share, and `GatheredReply` does while it is fetched. Large listings are rendered as they are sent |
| Subscribers that did not read a 12 MB row silenced every streamed reply, for good | A row was rendered whole into direct memory. The `Error` then left the thread's turns marked as running | `ValuesText` and `FieldsText` render a few kB at a time, from pieces that are cut anywhere. A failed step costs only its connection |
| 443 readers of a wide table ended a node | Each had a block of 2,048 rows | A block has 2,048 values, and is charged |
| Stalled readers kept dropped or rebuilt tables | Nothing knew | `TableVersion.isKept`. Once it is false, one of that version's readers is charged for it |
| `SELECT REVERSE(s), ...` over a 15 MB value ended a node | Computed text was taken to be at most 128 kB | `Projection` reserves it as the evaluator makes it |
| `SELECT $1, $1, ...` did | A PostgreSQL row was gathered whole | Its length is worked out first, and it is sent in pieces |
| A stalled cursor kept the `sessions` share from others for 5 minutes | | It is closed when another session needs the memory |

An independent review then ran a node out of memory with 64 suspended portals a session, over rows of 9 MB. The limit was for each portal, and a row stopped counting once it was whole.
Now it is for the session, and a row counts while the portal has it.

**Why not a plain deadline.** It would end a paging `psql` that costs nobody anything. So a reader is ended only while the share is full. A trickle does not save it, as it must keep up with 128 kB a second.

**Why not only refuse.** Stalled readers would then keep good ones out. Refusing is for when those that fill the share are reading.

**Tests.** `ReadersTest`, `SessionsTest`, `ReplyBudgetTest` and `GatheredRepliesTest`.

**Cost.** Work in flight may take 43% of the heap, from 40%. Many large reads at once get 429, where before they were served or ended the node. A listing of over 64 KiB is chunked.
