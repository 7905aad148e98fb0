# Restoring the simulator's loosened checks

Each loosening was withdrawn, and seeds were run: 200, 240 and 400, with different sets withdrawn.

| Loosening | Result |
|---|---|
| `Prompt` counted only once all had caught up, and always excused greedy queries | Restored. No failure in the last 400 seeds |
| The calm waited for forks | Restored |
| Silence inside a window could last 3.5 s | Restored to 400 ms |
| The least heap was 2 MB | Restored to 1 MB |
| No kept values on small heaps | Restored from 2 MB up. Below that, 1 seed of 240 had a query stopped at the documented limit of a step: `NO_KEPT_VALUES` |
| Forks could be late on nodes that plan on under 16 MB | 6 of 240 seeds fail without it: `UNFED_FORKS` |
| Slack in `Accounted` | 4 of 28 seeds fail without that for folds, and 1 of 400 without that for windows: `UNCOUNTED_STEPS`. `log_reads` is still unchecked |

Two of the 400 seeds ended a node: a stop was heard of after a name's last life had ended, and `Track` asked an empty map for its last key. Both seeds passed
with the guard. It has no staged test.
