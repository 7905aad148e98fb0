# W7: readers skipped windows, and a replacement never took over

It was on the first list of known bugs.

The tests are in `SkippedWindowsTest`.

| Seen | Cause | Fix |
|---|---|---|
| Replacing a reader that was catching up lost 358 of 1,000 windows | A handover ends the old life as a `DROP` does, and a reader that is dropped far behind is stopped | Only a real `DROP` gives windows up |
| Minute windows were never replaced by hourly ones on quarter-hourly history | The handover was tested only where the clock stood at a tick, and it jumped over the minute. Ticks can miss a window of 10 ms in the same way | The first end that was due is looked for between two ticks. `Change.HandoverBackdated` cuts both lives there |
| A union dropped its slower input's first windows, unmarked | All inputs began at the quickest one's clock | Each begins at its own. Windows that lack the quicker one's rows are partial |
| 4 of 20 dropped readers got `ends_at` without a window that ends before it | The node waited as of one tick, the `DROP` landed in a later one, and 2 s were forgiven | A reader's `ends_at` is the time that it really reached. The node also waits for a window that is about to close |
| A `DROP` gave up a reader's windows after 3 s, which one failover can take. `DROP TABLE ... CASCADE` did not wait at all | | It waits 16 s, for a table too |

## Considered and dropped

- Letting a dropped reader run on until it is level. Its name is free at once, so two lives would be live together, in every part that asks `endsAt`.
- An error line for each reader that is dropped with a window on its way. A reader of an alert always has one.
- Cutting the old life in delivery. A page can be ahead of the subscriber's view, so the shard leaves the windows out.

## Checks that had been loosened

The promise checker again allows no window to be given up by a slow `DROP`. `MeasuredSimulationTest` allows no stop for disks, and none at all with 16 MB or more of
planned memory. Allowing none anywhere failed 2 of about 400 seeds, with 0.4 and 1.7 MB: a fork was over 8 s late when its query was dropped, and the contract lets that work be
abandoned. `GivenUp` checks such a stop against the ticks, and wants every window before it.

## A check that the fix outdated

The promise checker's `handovers_come_when_due` wanted a handover to wait for the end of an outage, and failed two runs in which one was backdated into a cut-off. It now
allows one time only, the first common end after which the new window is whole. That is stricter: it had allowed any later end until a tick was known.

## Cost

A `DROP` of a reader may take 0.2 s longer, and 16 s if its results are not getting through.
