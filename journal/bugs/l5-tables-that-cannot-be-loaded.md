# L5: a table that was accepted could not be loaded again or handed on

It was on the first list of known bugs.

## How it showed

With a table's file past 2 GiB, no node started. Serving a copy killed the healthy node, and fetching one killed the empty node. One CSV of 15 MB for a table of
251 columns ran every node out of memory, and again at each start.

## Cause

The file was written in pieces, but read into one array, and encoded again for each asker. A load was let in if the share was not yet full, whatever it would take.
A character counted as one byte. A replay fetched 100,000 rows at a time, however long they were.

## Fix

- The file is checked and then decoded as it is read. Another node fetches it a piece at a time to its own disk. Blocks and steps are bounded in bytes.
- The entry node works out what the rows will take, and reserves that. The leader refuses large loads that fit only one at a time.
- A change in the log that would end the node leaves its table behind, with a problem in `status`. A dropped table that no query joined is not rebuilt.
- Large tables grow by a fifth and not by half, since nobody has allowed for the spare room.

## Tried and left

Decoding pieces as they arrive needs no disk, but would decode bytes before their checksum is known. Keeping the pieces in memory has no bound, since a file
repeats the texts that a table shares.

The first fix weighed only loads. An independent review ended a node with 19 `UPDATE`s of a wide table, and with 40 `INSERT`s at once. Statements' rows now count
everywhere that a load's do. Past the limit they have an eighth of the share until the next cut, and near it a table frees replaced rows without waiting for a third.

## Tests

`LargeStateTest`, and `PiecesTest.moreBytesThanAnArrayHoldsAreRead`.

## Cost

A file is read twice at a start. A fetch needs free disk for twice the file. A load of rows that the table already has counts as new, so near the limit it must be sent in smaller parts.
