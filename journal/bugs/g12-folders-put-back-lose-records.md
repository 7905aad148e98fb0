# G12: some ways of putting folders back lost acknowledged records, and nobody was told

**Who found it.** A model auditing the journal's caveats. Another showed the first and third on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Copies of running nodes were put back with `rsync -rc --delete`, and 10 of 20 records were gone (`rsync-restore-loses-records-untold.py`) | The witness changed only at a start, so `rsync` skipped it | It grows by a byte with each sync of the log. At first it grew each second, so a copy from a node's last second was still skipped |
| A copy with new times left out empty files | The witness was empty | It has at least one byte, which is a hole, so that a node can still start on a full disk |
| The nodes went on from copies, and later the originals were renamed back (`old-folders-lose-records-untold.py`) | A rename changes no file's times | It changes the folder's own `ctime` and not its `mtime`, which now counts as a sign |
| The nodes went on from copies, and later got their earlier `--data-dir` again | Nothing had touched the originals | A folder has a note of where it was last used. A copy that starts elsewhere marks the folder there, if that has the same id |
| They went from the originals to the copies a second time | The note led only one way | Each folder lists all the others, and marks them at each start |
| A folder above the data folders was renamed, and later renamed back | The copy was at the original's path | The note also has the original's inode, which the copy seeks beside each folder above it |

The first fix for a rename passed its test and failed the script, since a starting node writes other files in the folder before it looks. The sign is now noted before anything is written.
Taking the times of the folders above for a sign was tried, and undone. `rsync -a` of an unrelated file gave every query `lost` lines, and any new file hid a true rename.
Giving the witness a new name each second would have been simpler. But a copy of a running node could then miss it altogether, and would show less than before.

**Why the nodes alone cannot tell.** An original may be out of reach while its copy runs: on a volume that is not mounted, on another host, moved elsewhere whole or in parts, or as a snapshot. One that 0.4.0 last used has no note, so its copy cannot find it. Nor can an original find a copy that has been renamed. Take two histories. In one, all voters stop for a day. In the other, they run on copies for that day, and then go back.
At the next start, every byte and time that any node can read is the same in both. So a rule that tells of a loss in the second also tells of one after each power cut, and marks every query.

| Other way | Why not |
|---|---|
| A note outside the data folder, as in the user's home | All of a node's state is promised to be in that folder. A service or container has no lasting home, and a new host has none of the notes |
| Take a subscriber's cursor from that day as proof | Windows that closed at the restart have such ends too, and a client may choose any cursor |
| Take a gap in a producer's numbers as proof | Gaps are allowed |

An [archive](g1-backup-destroys-only-copy.md) does tell, by refusing the next backup. A copy that was still being made when its node died can also have an older log beside the last witness.

**Tests.** Two more cases of `FileDiskTest.aFolderThatWasCopiedWithNewTimes...`, and those whose names begin with `soIs`.

**Cost.** A voter replaces one small file with each sync of its log. A copy writes one empty file in its original, so going back after trying out copies on the same host is told as a possible loss.
Renaming every stopped node's folder, or `chmod` on the folders alone, is now told as a possible loss.

Since 0.6.0, [clients are witnesses](../witnesses.md).
