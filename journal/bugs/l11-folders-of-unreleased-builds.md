# L11: folders of a build before 0.2.0 crashed a node

It was on the first list of known bugs.

## How it showed

Commit 3fe31654 called itself 0.2.0, with format 2. On its folders, release 0.2.0 exited with `MalformedBytesException` at each start.

## The cause

`Decision.AllHeldUp` gained a component between the two, and neither version was raised. Any election leaves such a decision in the Raft log.

## The fix

Before a folder of an earlier format is marked as this release's, every command in its Raft log is decoded. If one cannot be, the node says so in words and
changes nothing, so the build that wrote the folder still starts on it.

Reading the old layout was the other way. But 207 commits lie between the two, and several changed the sequencer's rules with no edition. The replay would
have made other ticks than were delivered, and nothing would have noticed.

## The test

`UnreleasedFormatTest`.

## The cost

The first start after an upgrade reads the Raft log twice.
