# V6: an alarm skips a reading that is on time but out of order (open, XV6)

**Found by** a model following a review's leads.

**How it shows.** Two requests of one meter pass each other by 100 ms, far within the stream's delay. The earlier has the sag, and the alarm never raises. Another raises for a sag that did not last.

**Cause.** An alarm on records passes over a reading that is older than its key's newest.

**Design.** Readings that are on time count in the order of their stamps. A raise with no `FOR` stays prompt, only countdowns wait for the watermark, and nothing that was given is taken back. Nothing has been tried.

**Test.** A marked case of `AlarmFormsTest`.
