# A query that was created just after a step forward gave short windows as whole

**Who found it.** A model that tested the core of 0.6.0.

**How it showed.** All clocks stepped forward by 30 s. A new query on measured time then gave 2 for 60 with no `partial`, and new alarms raised for a healthy feeder.

**Cause.** While the step was doubted, the log's time was 30 s behind every stamp. The query took windows from its `starts_at` for whole, though their rows had come before it.

**Options.** Each stream's highest stamp would also cover clocks that were slow from their start, but one meter with a fast clock would make every new query partial for a minute.

**Fix.** From level 10 each proposal says how far the voters' clocks are ahead, and a new query's windows are whole only from that much later, up to `max_ahead`.

**Test.** `DelaysToldTest.aQueryThatIsCreatedJustAfterItLacksTheRowsOfTheStep`.
