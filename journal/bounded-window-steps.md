# Bounding a shard's steps

## Problem

A merge or a close could take any amount of memory: 300 alerts on one fold, one window with long text, a watermark that closes thousands of windows.
Limits on rows and groups did not bound bytes, and stopped queries that would have fitted.

## Options

| Option | Verdict |
|---|---|
| Make a close resumable | Every reader would have to cope with half a window |
| Foresee the output | HAVING, text and alarms make any estimate either useless or unsafe |
| Abandon the step, and restart from the checkpoint | Every bystander replays seconds of the log |
| **Shed the costliest folds in mid-step, and go on** | Chosen. The others' results are right, and the shed ones start again in a fork |

All parts of a shard share one `Room`, which is checked after each entry and each window. A single window or alarm breaks off only once it alone is
over a limit, so that a small query is never shed for tipping the total. The peak is therefore about twice the limit.

A shed query stays as a name until its end, because an entry names only the newest query of its fold. Dropping it would have lost the others' rows in silence.

State and output were not enough. A hundred alarms that raise nothing write nothing, yet on one 16 MiB request they held their shard for 3 s. In a founding
shard, what each alarm is about to read now counts as its output.

## Counting bytes

Arrays are counted by their lengths, and alarms' objects by a constant for each key. Against a walk of the heap, 13 kinds of state came within 10%
after a restore. In a running shard two kinds of alarm were counted 16% low and one 27% low, at sizes where the shard's own scratch space shows.
Text outside Latin-1 in a newest pane counts half.

A soak test found what the count missed: scratch space that kept the last long texts alive. It is now released after each window or advance.

## Slices

A key's bytes sort as rows do, so slices laid end to end are the window. One trap: `GROUP BY a, b` and `GROUP BY a` with `COUNT(DISTINCT b)` share a
fold, and a bound within `b` would cut the second's groups in two. Bounds keep to the fewest own keys of any of the fold's queries. Alarms are not
sliced, since their changes are not in order of key.
