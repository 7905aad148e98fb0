# H13: sinks' secrets lay in the clear in archives, and still do in data folders

**Who found it.** A model auditing the manual's caveats.

**How it showed.** Whoever could read a backup's bucket could read each sink's `authorization` and URL.

**Cause.** A secret is part of the replicated state. An archive had it in the sequencer's state, in the commands that followed, and in the ticks.

**Fix, for archives.** The command encrypts the secrets in the state, with a key in its user's own folder, and hides those in the ticks. It stores no command that defines a sink, but applies it to its copy of the state, and stores that.

| Other way | Why not |
|---|---|
| Leave the secrets out | No restored sink could go on after `RESUME`, as is promised |
| Hide them in the commands too | What a statement does depends on the secret that it finds. A replay could refuse a whole list that the cluster had taken |
| Fetch the state again after each such command | On a slow link, a script that repeats its definitions would keep any backup from finishing |
| Encrypt the whole archive | A lost key would then lose all the data |

A model then found that once the key was lost, later backups kept secrets that nothing could open, and said nothing. Each run now tries its key on the archived state, and copies the state again if that fails.

**Still open: data folders.** A node must start unattended, and all of its state is in its folder, so a key would lie beside what it locks. A secure cluster's nodes share no secret but in that state, and their certificates can be replaced.
A key in the user's home, as for archives, would be lost with a container or a move of the folder, and the node could then not read its own log. Only its owner can read a folder. `AccessTest.noFileHoldsASinksSecretInTheClear` is marked.

**Tests.** `RestoredSinksTest.anArchiveHasNoSecret...` searches the archive before each of its changes, also while a long list is applied and after the key has changed. `BackupKeyTest` and `BackupCommandTest` use a real key.

**Cost.** A restore on another machine needs the key, or the secrets again. A backup holds the sequencer's state in memory, as its check already did, and commits nothing while a long list that defines a sink is being applied.
Before the upgrade is finalized nothing is encrypted, since 0.4.0 must be able to restore the archive.
