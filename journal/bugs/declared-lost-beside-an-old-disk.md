# Declaring a voter lost could hide a second bad disk

**How it showed.** By reading the manual, which warned of it. Of three voters one was behind, one was declared lost, and the third came back on a rolled-back volume. The two elected a leader, an acknowledged
record was gone, and nobody was told. An empty, corrupt or copied folder in that place already blocked the election.

**Cause.** A voter that has restarted is trusted only if there is a vote to spare. The declaration gives that vote up. [The rule for doubtful elections](l9-old-disk-beside-a-lost-one.md) counted only the bad disks that voted.

**Fix.** A voter that is absent counts as a bad disk too. Where one more could have cost a commit, and a voter has restarted, the term leaps and subscribers are told.

**Ways not taken.** Refusing the declaration would leave no way on from a fault that the contract says it mends. Trusting a voter that never stopped is not exact: the other two may have gone on without it.

**Test.** `DeclaredLostTest.aRolledBackVolumeIsTold` fails without the fix. The simulator now takes a declared loss beside a restart as a cause of doubt, as it does an emptied disk.

**Cost.** If a voter of three restarts while another is down, and that one is then declared lost, the time without a leader is told as a possible loss. Most likely nothing was lost. Declaring it lost before any restart tells nothing.
