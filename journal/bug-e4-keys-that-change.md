# E4: a change of feeder or tariff counted steps twice

**How it showed.** A register rose by 14,300 Wh. Its rows added up to 23,800 with the feeder among the keys, 27,000 with a tariff, and 7,200 with the hour.

**Cause.** The previous reading was the group's, so a meter that came back to a group stepped from its last visit.

**Fix.** `Meters` leaves out of the partition each key that comes from a table or from the time. It refuses a query in which that leaves the meter in doubt.
`TIME_WEIGHTED_AVG` refuses keys from the time, since its last value would stand on into the other group's hours.

A `FILTER` on the time or a table had the same fault, and now picks among the steps.

An independent review showed that a key from a table spoils that mean in the same way, so it is refused too.

**Still open.** A `WHERE` on a table picks readings, so a meter that leaves it and comes back is billed for its absence. Only `FILTER` picks steps. Nor is a column of another query's results known to change. A key that is a plain column of the stream still names the counter, since nothing tells a tariff column from a second register of the same meter.
Refusing two such keys would refuse `GROUP BY feeder_id, meter_id`, and guessing from the values would take like meters for one. It needs a way to say which keys
name the meter.

**Test.** `MetersTest.aKeyThatChangesForAMeterLosesNoStepAndCountsNoneTwice`.

**Cost.** None in running. A few texts that gave wrong sums are refused.
