# Busy folders were taken for dead

On 47 real machines with no fault, results were up to 5 s late for 14 s, and 28% of rows were folded twice. The simulator shows the same kind of stall:

```sh
simulator/storm --nodes 47 --cores 2 --rate 1e7 --cpu-slowdown 3 --link-mb 60 --card-mb 60 --delay-us 1000
```

It reran 51M rows a second while it accepted 10M, and the p99 was 3,919 ms.

## The cause

A replica that lacked a partial asked its folder. The answer travels behind the partial on purpose, so on a full link it came late, and the replica passed the folder over.
Worse, a folder that had once answered slowly, and had sent nothing for 35 ms, was passed over without being asked. Helpers then folded its batches in runs of 200,000 rows, and each
run sent another partial down the same full link.

## The fix

- `RollCall` calls the node on the urgent connection. It is silent only if nothing at all has come from it since.
- The waits for nodes that do answer are multiplied by the number that are late at once, up to eight. A rerun helps against one straggler, and never against a shared cause.
- A node whose epoch has already ended sends no early partial for it. Nor does it send one for its work's sake that would grow by less than half before it went anyway.

Together these gave no reruns and 599 ms in the run above. They were not measured apart. On five nodes at 10M/s with a folder paused twice and then powered off, the worst second fell from 393 to 303 ms.

A later run still reran 148 rows on five nodes with narrow links. The folder said that it was idle, most likely because its partial was with a combiner. Folders now keep what they send through a combiner or reducers for a second,
and send it again instead of folding it again. That run then reran nothing.

## Not chosen

| Option | Why not |
|---|---|
| Trust a folder whose batches are still entering the log | It says nothing about the link to this replica. A partition between the two would make every epoch wait a whole turn. A folder that the storm has just left would also look dead |
| No early partials at all | A death would leave a whole second to fold again, in many small runs |
| Merge a node's workers' partials before sending them | Not built. By the table of costs, two workers' partials cost 5.7 merges that way and 6 without, and the merge would add a step that results wait for |

`SimulatedStormTest` requires that narrow links cause no rerun.
