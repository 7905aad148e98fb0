# Checking what the code assumes of others, and its defaults

The simulator fakes the network and the disk, and the connectors' tests use one broker and well-behaved clients. So a wrong belief about a
library passes every test. This was one reading, by a model that had written none of the code, with each suspicion then tried on real processes.

## What was read against what

| Code | Against | Outcome |
|---|---|---|
| `server/security`, `server/http`, `server/peer` | Excerpts of `SslHandler` from other Netty versions, as 4.2.21's sources were not to hand; then real nodes and clients | Two faults |
| `kafka` | `NewTopic`'s Javadoc, and three real 4.4.0 brokers. Transactions, fencing and truncation only against knowledge of the client | Two faults |
| `server/postgres` | The JDBC driver's `QueryExecutorImpl` (an older version), the driver 42.7 itself, and excerpts of the protocol's manual on Sync and errors | One wrong promise |
| Line protocol | `Point` and `RetryAttempt` of influxdb-client-java 7.3.0, and the opening of InfluxDB's reference | Escapes and retried statuses agree. One unsafe default |
| The Raft settings, `RaftOutbox` | MicroRaft 0.9's defaults, and its limit on pending entries. The rest of `consensus` was not read | Its batches of 1,000 entries are cut to 4 MiB, and the sequencer has at most 10 proposals out |
| `FileDisk`, `ChannelFile`, `RecordLog`'s opening | Knowledge of POSIX only | Folders are synced after each change, a recovered log before it is used, and a failed sync stops the node |

## Faults

| The belief | What happened | Now | Test |
|---|---|---|---|
| A failed write closes the channel | Only if the socket fails it. After a client's `close_notify`, the TLS handler fails writes itself, and half-closure kept the socket open. Five subscribers left on TLS 1.2 and five on 1.3, and the node still had all ten connections | Any failed write closes a TLS connection. None of the ten stayed | `SecureClusterTest` |
| Any name that resolves can be a node's | `secure` made certificates for `n_1`. The nodes started, and their handshakes failed with "Contains non-LDH ASCII characters" | `secure` and `node` refuse the name | `SecureClusterTest` |
| Kafka gives a new topic enough copies | On three brokers with default settings, a topic got one. Lost cursors make each query begin anew, which skips or repeats results | Three copies, two in sync, as seen on those brokers | `CopiesTest` |
| A key fixes the partition | Not if the user's settings name a partitioner. Found by reading | That setting is dropped | None |
| A JDBC batch ends in one Sync | The driver also syncs whenever it expects 64,000 bytes of replies. A batch of 1,001 rows with a bad last one left its first row behind | No server can tell those Syncs from the last, so the manual says to turn auto-commit off | `PostgresClientsTest` |

Netty also ended a client's handshake after its own default time, and not the 20 s that the manual gives. That timer is now off.

## Defaults that changed

| Was | Now | Test |
|---|---|---|
| `--insecure` beyond loopback took any `Host`. In a network namespace, a request shaped like one from a page that had pointed its name at the node dropped a query | Only its own name, an IP address or a name without a dot. The same request gets 403. HTTP, line protocol and psql work on three such nodes | `BrowserGuardTest` |
| Data folders followed the umask, and were readable by all | They are created for their owner alone | `FileDiskTest` |
| Windows computed after `accept-loss` looked whole | They are marked `gap` | `DataLossTest`, `GapCheckpointTest` |
| Anyone with `define` could push out every audit entry | The user who has the most loses the oldest | `AuditLogTest` |
| A point with no timestamp got its node's clock, though a wrong clock is meant to change nothing | It is checked against the next tick | `LineWriteTest` |

Choices among these, none of which was measured:

- **Hosts.** Refusing only what looks like a browser would have spared dotted aliases. But a page's own reads carry no `Origin`, and
  no other header is a sure sign. A load balancer with a dotted name now needs TLS, or must pass the node's name on.
- **Losses.** The loss travels in the partial, since only the node that folds knows which batches it found gone. A shard that went by
  the log could only have marked everything before the command.
- **Audit.** Refusing changes once the record is full would lose nothing, but would let one user stop everyone's `DROP`.

## Found and left

- A user with `define` can still push out its own audit entries.
- After `accept-loss`, alerts and alarms on single records are not marked. Nor is anything marked if the voters lost the end of the log.
  On `accepted_at`, other streams' windows of that instant are marked too, and alarms pass over marked windows.
- `now()` in a PostgreSQL `SELECT` with no `FROM` is the node's clock.
- Deleting the cursors' topic makes every query begin anew, with no warning. Kafka's tombstones do not delete from a table.
- Rejected points get a 204, and expire with their stream's retention. influxdb-client-java drops a body on 413, as on any status under 429.
- A line break or tab in a tag arrives from that client as `\n` or `\t`, and is stored as those two characters. `HEAD /ping` is a 404.
- Linux may keep pages that a failed sync never wrote. A node restarted with no reboot would read them as saved. This was not tried.
- Data folders that already exist keep their permissions.
