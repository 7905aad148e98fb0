# H13 (open)

Models that tested faults and audited the promises found it. No fix has been tried for 0.5.0.

| Id | What happens | Why | Test |
|---|---|---|---|
| H13 | Data folders and archives hold sinks' secrets in the clear | A secret is part of the replicated state. Sealing it needs a key that is kept apart from both, and a cluster has none | `AccessTest` |
