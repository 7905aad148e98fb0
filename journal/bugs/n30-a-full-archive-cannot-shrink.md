# N30: an archive that has filled its disk cannot shrink (open)

**Who found it.** A model testing the fix of [G8](g8-standby-ends-or-never-finishes.md).

**How it shows.** A standby fills its disk of 12 MB. The largest stream is dropped, so that a new archive would take 1.5 MB. The standby and each later backup still fail with "No space left", and `status` names the standby. The archive stays whole, and old.

**Cause.** Objects are deleted only after the commit that no longer needs them, and that commit needs room for all that came since the last.

**Why no fix is possible.** A backup that is killed must leave the last whole one usable. On a disk that this fills, no new byte can be written until some object that it needs has gone, and a kill just then would leave none.

| Other way | Why not |
|---|---|
| First delete what the cluster has dropped or expired since | As of the archive's end those records are live, and a restore computes open windows from them. After a mistaken `DROP` they are the only copy |
| Keep a reserve on the disk | It helps only while what came since fits in it, and that grows for as long as the disk is full. It would also fill the disk sooner |
| Commit in smaller steps | Nothing is freed before the step that has the `DROP`, and the earlier ones need room |

**Test.** `FullArchiveDiskTest.norDoesTheLastBackupIf...` is marked for it.
