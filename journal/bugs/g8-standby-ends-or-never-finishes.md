# G8: a standby ended for good, or no backup finished

**Who found it.** A model reviewing the design. Another showed each case on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A backup of the wrong cluster was refused, and ended the right one's standby (`refused-backup-ends-standby.py`) | It took the archive over before it asked any node | It first checks the cluster's id, the token and the log's history |
| A volume was away for 6 s, and the standby said that it had been taken over (`standby-ends-when-volume-is-away.py`) | A missing manifest counted as another writer's, or as a new archive | It is a failure of the store. A folder is written only while the file that was locked is still at its path |
| Beside line protocol load, the state was copied again and again (`backup-fails-beside-line-protocol.py`) | A voter keeps only its newest commands, and they were asked for after the whole state | They are fetched between the state's pieces |

One dropped connection also cost all of a file's pieces so far. A call that fails at once is now tried three times.

A model testing these fixes found three more, which `FullArchiveDiskTest` has.

| How it showed | Cause | Fix |
|---|---|---|
| Once the disk had filled, every later backup failed, however little it needed | The manifest was replaced before the failed run's leftovers were deleted | In a folder, which is locked, the leftovers go first |
| A standby that could not write vanished from `status` | Each of its tries counted as a new backup, and the oldest of 16 was forgotten | A command keeps one id, and standbys are forgotten last |
| So it did after the voters' restart | Each try told them of no progress | It tells of the archive's end |

**Tests.** `BackupFaultsTest` has one for each row, one that drops every third call, and one that cuts a backup off at each call to a node or to the store in turn. `BackupCommandTest.nothingIsWrittenUnderTheMountPoint...` uses a real folder.

**Cost.** Each MiB of the sequencer's state takes a tick longer to copy. A first backup that is refused leaves no manifest behind, where it left a half-written archive.
