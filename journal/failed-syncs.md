# What a restart may trust after a failed sync

## The problem

A failed sync stops the node, and the shipped unit starts it again a second later. Linux marks the pages that it could not write
as clean, and keeps them. So the new process read whole records with good checksums, synced a file that had nothing dirty, and
counted those records as saved. A power cut, or an eviction from the cache, then left a hole.

It was found by reading the code. The simulated disk could not show it, since its next sync saved whatever an earlier one had
failed to. It now abandons those bytes, and zeroes them at a power cut. Only `RecordLog` adopts bytes that it did not sync itself.
A `SealedFile` is renamed into place after its sync, and a result segment counts only as far as its manifest says.

## Options

| Option | Why not |
|---|---|
| `RestartPreventExitStatus=74` in the unit | A restart by hand, or by any other supervisor, has the same fault |
| Cut the file when its sync fails | The disk has just failed, and the process may be killed first |
| At start, cut what no later record shows to be synced | The last group of records is usually synced and acknowledged, and nothing follows it |
| Cut that tail, and append it again | A crash in between loses acknowledged records |
| Drop the cache, or read with `O_DIRECT` | It needs a native call or aligned buffers, and not every file system allows it |
| **Write that tail again in place, and sync** | Chosen. The same bytes go to the same place, so a crash harms nothing |

Each record's header already says how much was synced before it, so a start rewrites one group commit. This has been tested on the
simulated disk only, and not on a device that fails.

## Read errors

`MirroredFile` tried the twin for a bad checksum, but not for an I/O error, which is how a bad sector usually shows. It now does,
and a scrub replaces either file if it cannot be read. With no intact twin the error is thrown, and not called corruption: a voter
that takes a passing error for a lost log gives up its vote.

A read error in a `RecordLog` still stops the node. Treating the unreadable part as damage would make a passing error at the end of
a log look like a torn write, and recovery would cut off saved records.
