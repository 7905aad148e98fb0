# W6: reads of what is raised, and orders to alarms, missed acknowledged records

It was on the first list of known bugs.

## How it showed

On a watermark that follows the data, most reads just after an acknowledgment lacked the key that it raised. `ACKNOWLEDGE` of that key did nothing, and a
`CREATE OR REPLACE` that was sent afterwards judged the closed window by the new rule. Alarms over results were missed by every read of all alarms, and by orders.

## Cause

Such a watermark closes windows at its tick, inside an epoch of 200 ms. Reads and orders were dated at the epoch's start. Only `DROP` and reads by name waited
for results to pass up through layers.

## Fix

- An order takes effect after its own tick's move of the watermark, and before any later one. Logs of 0.2.0 replay as they ran.
- A read waits for the shard to pass the tick at which it was asked.
- Orders and replacements wait for the layers under the alarm, or get 503. A read of all alarms waits 1 s, and marks with `gap` those that are still behind.

Dating orders at the epoch's end was the first idea. It would have judged records that were sent after the order's reply by the old rule.

## Tests

`ChangedAlarmsTest`, for alarms on a stream and on results, and through a restart.

## Cost

A read of such an alarm waits up to 200 ms. An order takes one more tick.
