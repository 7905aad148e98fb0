# J12: a backup hung on a frozen S3 server, and one expired certificate failed every backup

**Found by** a model following earlier testers' leads.

| How it showed | Cause | Fix |
|---|---|---|
| With its server frozen in mid-upload, a backup had not ended after 10 minutes | A socket's write has no time-out, and `HttpURLConnection` gives it none | A large body is written in pieces on another thread, and given up once none has moved for the call's time-out. The same holds for what a restore sends to nodes |
| With one certificate of three expired, 12 of 12 backups failed, and advised a `--ca` that had been given | Any distrusted certificate was a final error | It is final only once every node that the command was given is distrusted. The message has the real reason |

A folder on a frozen mount would hang in the same way, so a single backup, a check and a restore give its calls 2 minutes. A standby does not: it would begin again, and the write that it had given up could then land over a later manifest. Its lag grows meanwhile, and `status` names it.

The outside script then still had no end after 3 minutes. An upload that waited for a place began after the others had failed, and took its own four tries. It is now not begun.

Closing a TLS socket waits for a write that is under way. So the close is left to a thread of its own too.

**What is left.** `status` does not name a certificate that has expired. The metric of its expiry is right.

**Tests.** `FrozenStoreTest`, and `BackupCommandTest.oneNodesCertificateEndsABackupOnlyIfItWasGivenNoOtherNode`.
