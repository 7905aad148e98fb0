# Two producers counted as one

**How it showed.** `gw-AP` and `gw-B1` have the same `String.hashCode()`. When the first one's node was killed, the second was taken for it on another node, so 46 windows were short and unmarked.

**Fix.** A producer goes by a 64-bit XXH3 hash. An `int` and a `long` are stored as the same bytes, so old senders are still read. They match no new hash, which errs towards marking: a node
that is away through the upgrade stays awaited until it returns or is declared lost.

| Of the same kind | Fix |
|---|---|
| All line protocol requests carried one made-up id, so any Telegraf on a living node stood for those on a dead one | They have no id. Requests that only ask for a position are not producers at all |
| `Sharing` compared the same hash | From the seventh edition it uses the new one |
| An audit's fingerprint had the hash of each rack's name | It has the name |
| A refused connection was known by the English word, so in other locales a killed node marked every stream for 5 minutes | `Refusals` goes by the error's number |

The other uses of `hashCode()` in `cluster` spread load, or name message types, which are fixed.

**Tests.** `AbsentNodesTest`, `RefusalsTest`.
