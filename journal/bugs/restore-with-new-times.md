# A restore by `cp -r` was not told

**How it showed.** Three folders were put back with `cp -r`. A record that had been acknowledged after the backup was gone, its offset was given out again, and no subscriber was told.

**Cause.** A voter knew a copy only by a log file whose `ctime` is later than its `mtime`. A tool that gives files new times leaves the two equal, as a write does.

**Fix.** At each start a voter leaves an empty file whose name holds that file's own `mtime`, which it sets a minute back. A copy with new times breaks the match, and one with old times shows as before.
The name changes with each start, so a tool that skips unchanged files cannot skip it. The file lies beside the log's segments. At the top of the data folder it stayed in place when only the subfolders were put back, and an acknowledged record was lost untold.

| Other signs | Why not |
|---|---|
| The recorded `ctime` of such a file | `chmod` on a running node would then count as a restore at its next start. A log file's `ctime` is mended by the next write |
| The inode's number | Removing a folder and copying another in often gives the same numbers |
| The time of birth | Java 17 does not give it everywhere, and copying over a file keeps it |
| The time of each write, inside the log | It needs a tolerance, and a false copy on two voters stops the cluster |

**L51: `chmod -R` still looks like a restore.** It leaves each file with its inode, birth and `mtime`, and a new `ctime`. So does `cp -a` over the files that are there. No rule on times can tell the two apart, so both count as copies.
The same holds for `chown`, `tar --atime-preserve` and a backup by hard links. Nor would it help to record the modes and owners. A restore is often followed by `chown -R`, and then leaves just what that leaves alone.

**Not covered.** A folder that 0.3.0 wrote has no such file until its first start. A volume that is rolled back whole shows nothing. [G12](g12-folders-put-back-lose-records.md) has three further ways, which were found later.

**Test.** `FileDiskTest.aFolderThatWasCopiedWithNewTimes...` copies in seven ways.

**Cost.** Two syncs when a voter starts. Moving all folders with `cp -r` is now told as a possible loss, as it was with `cp -a`.
