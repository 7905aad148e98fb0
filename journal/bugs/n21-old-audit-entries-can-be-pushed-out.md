# N21: a flood can push old entries out of the audit record (open)

**Who found it.** A model auditing the journal's caveats, as what [S4](s4-first-token-owners-audit.md) had left.

**How it shows.** A user makes some 100,000 changes of one kind. Seven days later the oldest entries of the commonest action of one user are gone, and the numbers have a gap.

**Cause.** The record has finite room, and a `DROP` or a revocation must never be refused for lack of it. So some entry must go in the end, and a user who can make changes can bring that day forward.

| Other way | Why not |
|---|---|
| Forget the flood's newest entries | A user would flood first, and act afterwards |
| Keep filed entries for good | Each holds all later ticks, so a user could fill every disk |
| Let every entry expire after 7 days | Nobody could push any out, but all would be lost |

**Test.** `AuditLogTest.anEntryOutlastsAFlood...` is marked for it.
