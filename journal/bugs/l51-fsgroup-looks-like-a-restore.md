# L51: Kubernetes' `fsGroup` makes a restart look like a restore

It is open. The error and the manual now name the cause and the setting that avoids it.

**How it shows.** A kubelet runs `chown` and `chmod` on every file whenever it mounts a volume for a pod with an `fsGroup`. With those commands imitated, two nodes of three that restarted together stopped the cluster,
which asked for `accept-loss`. The known issue had listed only a needless notice of a possible loss.

**Cause.** Both commands give each file a new `ctime` and keep its `mtime`, which is [the sign of a copy](restore-with-new-times.md).

**What was wanted.** A sign that those commands leave alone, and that every restore which 0.5.0 detects does not.

**Why no such sign lies in the folder.** Take a stopped node's folder, and two histories.

1. It stays where it is, and then gets `chown -R`.
2. It is moved aside, the node runs on a copy on another host and acknowledges records, and it is moved back and gets `chown -R`.

Both end with the same names, bytes, inodes, birth times and `mtime`s, and with every `ctime` at the time of the `chown`. Release 0.5.0 takes both for copies, and the second must be. So any rule that passes the first loses records untold in the second.

These options were weighed by reasoning, and none was built:

| Option | What it misses |
|---|---|
| The witness records its own inode number | Numbers are used again at once, and `cp -a` or `rsync --inplace` over the old files keeps them |
| The witness records its own birth time. It is made anew at each sync, so this would catch a copy over the old files too | The second history. Java 17 does not give birth times everywhere, and some file systems have none |
| Record each file's mode and owner, and excuse a `ctime` if they changed | The kubelet sets the same ones again, and a restore is often followed by `chown -R` |
| A symbolic link as the witness, since `chmod` passes over it | `chown -R` changes the link's own `ctime` |
| Two hard links to one witness | `cp -a`, `tar` and `rsync -H` keep the pair |
| Excuse `ctime`s that all lie close together | So do those of a quick restore |

**The best lead** is outside the folder. The voter that stayed up knows how far each of the others had acknowledged. If a suspected copy still holds all that, and its last vote, it could be trusted again.
That changes the rules of elections, so it needs the simulator's full attention. [One attempt](0.7.0-l51-voters-vouch-for-a-folder.md) was unsafe.

**Tests.** `FileDiskTest.aFolderWhoseModesWereChangedIsNoCopy` keeps its mark. `LostEndTest` checks the error's words.
