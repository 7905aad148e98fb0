# Windows lacked rows that were left out before their definition began

A subscriber was told only of the rows that were accepted while its definition was in force. `EarlierRowsTest` showed three ways to a short window with no mark and no notice.

| Case | Fix |
|---|---|
| A reader is created while its input has an open window that already lacks a row. That needs only a `HOP`, two layers, or an hourly `INCREASE` | The reader's twins are read from the earliest place at which such a row could have been late |
| A subscriber of such a reader comes seconds later. The promise check found this: by then the trail of a watermark that follows the data had thinned, and its lower bound said that no window had closed | The trail gives an upper bound for that question. Rows that do not reach the reader are left out afterwards |
| A sliding replacement leaves a row out while it gathers, and the old definition did not match that row, or counted it in a longer window | Its twin adds those rows up, and gives them as a second row when it takes over |
| `PURGE` took a dropped input out of the catalog, and its dropped readers could no longer find its twin | It stays until they have gone. Its results are still deleted at once |

## Why the first notice

Giving earlier notices under their own `at` would put them behind the position of a subscriber who follows the name through `DROP` and `CREATE`. Marking the windows would miss those that have no line.

## Why a second row

The shard cannot tell which of a replacement's rows matter. That depends on where the watermark is at the handover, and replicas add a second's rows up at different watermarks. It does not know the old definition either.
So it keeps them apart, and the subscriber's node leaves them out if they end before the first window, or if the old definition had the same filter and slide and has told them.

They are one sum, so where any reach the first window, the count includes those that do not, and those that both definitions left out. A list by second would be exact, but would grow for as long as a replacement waits.
