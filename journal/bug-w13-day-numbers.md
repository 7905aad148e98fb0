# W13: a spreadsheet's day number was a time in 1970

**How it showed.** A body with 46389 for 2 January 2027 was accepted, as 46 seconds into 1970. It was on the first list of known bugs.

**Cause.** The check of units knew seconds, microseconds and nanoseconds, and the fast scanner left short numbers unchecked.

**Fix.** `EpochMillis.checkedInText` refuses the days from 1990 to 2059 in JSON, CSV and statements. Binary rows come from programs, and a stored `CAST` must give what it gave, so those are as they were.

**Dropped.** Refusing the whole range would also refuse a program that counts 0, 5000, 10000 and so on. So whole seconds pass, and a body whose only day is one of those 26, such as 47000, is still read as 1970.

**Still open, as E35.** Such a body is byte for byte what that program sends, which 0.2.0's manual allows, so one of the two must lose. The stream's history does not help: an exporter's other days were all refused, so its stream is as empty
as a test's. Files are safe, since `run` and `ingest` refuse every small number that has no `--epoch`. The test is `DayNumbersTest.norIsOneThatIsAWholeNumberOfSeconds`.

**Test.** `DayNumbersTest` and `EpochUnitsTest`.

**Cost.** Other epoch numbers from 32,874 to 58,440 must be written as ISO 8601 times.
