# Q8: a replaced sink resolves another's raises before they page (open, XQ8)

**Found by** a model testing the fixes to alarms.

**How it shows.** A meter is out briefly, and its alarm's sink fires it. That sink is dropped, and `CREATE OR REPLACE` turns an older `json` sink into one to Alertmanager. The alert is resolved after 6 s, and pages nobody. With `DROP` and `CREATE` it pages.

**Cause.** The fix of [Q3](0.7.0-q3-new-sink-resolves-a-raise.md), `Paging.mayHaveAnothersRaises`, counts from the sink's creation, which a replacement keeps. A change of URL to another Alertmanager probably does the same, but was not run.

**Design.** Count from when the sink's target or format last changed. Nothing has been tried.

**Test.** A marked case of `UnpagedTest`.
