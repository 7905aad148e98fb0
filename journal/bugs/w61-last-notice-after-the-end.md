# W61: a dropped reader's last notice is after its `ends_at`

**Open.** It is C of [the promise check](../runs/promise-check-0.4.0.md). There the notice had the right rows, and came once, before the `ends_at` line.

**Test.** `NoticeBoundsTest` drops a reader while each request closes another window of its input. Its last notice is 100 ms after its `ends_at`. It takes no fault.
One closed window, or a slow disk, did not show it, since the `DROP` waits for the reader to be level.

**Cause.** A reader that is never level is told the time that it had come to, `Catalog.toldEnd`, as its end. `NameNotices.atOf` uses the later time of the drop's own tick.

**Why `atOf` does not simply use the told end.** By reading, a live subscriber may already have had a notice or a `notice_progress` past that end before the drop is logged. Its cursor would then skip the last notice
when it resumes, and a later subscriber would get another `at` for the same rows. That would turn a wrong time into a silent loss.

**It is wider than one notice.** A later promise check saw three, up to 1.4 s past the end. A reader's notices run to the tick of its `DROP`, and its `ends_at` can be 15 s earlier. Those notices are true: their rows are missing from windows that the reader gave.

**Why notices are not held back instead.** They could wait until the reader is level with their second, and those past `ends_at` could be left out. That would hide true warnings, and delay them whenever a reader lags. It also needs a bound
that never falls, and `UnsentWindows.endOf` can fall as a watermark's trail is thinned.

**Looked at again for 0.6.0,** after the outside check met it on seed 907713. No exact fix was found that is smaller than letting a dropped reader run on, which [A32](a32-dropped-reader-gives-up-its-last-windows.md) weighs.
Holding notices back is exact on a watermark that follows arrival, if `notice_progress` also moves only by whole seconds. On one that follows the data, marks are thinned from an age of about 40 ms, so `ends_at` can fall behind a notice that a subscriber already has.
Two subscribers would then have the same rows under different times, where now all have the same true notices.
