# N34: `cluster restart` finalized an upgrade without naming the outdated queries

**Who found it.** A model reading the upgrade's steps.

**How it showed.** `upgrade finalize` names each query that keeps a corrected rule. A user who upgraded a local cluster as the manual says was told of none.

**Cause.** The command threw the reply away.

**Fix.** It prints that list, if there is one.

**Test.** `UpgradeCommandTest`.

**Cost.** With `--json`, such a restart has one more line.
