# B12: a standby follows a mistake, and one host counts as several

## The archive

**Seen** on real processes. The manual offered an archive against a mistaken `DROP`, but 15 s after `DROP STREAM` the standby's archive no longer had the stream.

**Fix.** A commit that follows a deletion first adds the manifest that it replaces to the object `kept`, and the sweep spares the blobs of all that are listed there. `Deletions` finds those commits in the ticks that are copied anyway. Where the cluster has cut ticks that the archive never saw, it compares the streams of the old backup with the cluster's stock.

| Other way | Why not |
|---|---|
| Keep a backup of each hour | It needs no detection, but loses up to an hour, and always takes room for 24 copies of the open windows |
| Keep one before a dropped query too | Its results stay readable anyway, and a cluster that drops 100 a second would keep the most at all times |
| Restore the state before the `DROP` by default | After a lost site, that would give up a day's records for a stream that was dropped on purpose |

**Test.** `KeptStatesTest`.

## Racks

**Read** in the code. With no `--rack`, each node was a rack of its own, so all three copies of a batch could be on one host.

**Fix.** The sequencer admits such a node into a rack named for the host in its address. Loopback is exempt, since one rack there would protect nothing and would only make local clusters behave unlike real ones.

Choosing the default in the node was the first idea. But then each restart of a rolling upgrade would change a rack, and copies and votes would move while nodes are going down. Regrouping everyone at `finalize` would do the same all at once, and could take a cluster from five voters to three unasked.
So a node joins its host's rack at its first start after `finalize`, and `status` names the nodes that share a host and have yet to. The machine's own name was not used, since cloned machines share one and containers do not.

**Test.** `HostRacksTest`.
