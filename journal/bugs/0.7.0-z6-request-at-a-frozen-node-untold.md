# Z6. A request that lay at a frozen node got no notice

**Who found it.** A model that tested time and marks in 0.6.0, and one that reviewed its design.

**How it showed.** A silence alarm raised for a request that lay unread, and no notice followed. An upload that waited 10 s and then needed 1.4 s more had none. Nor had the second of two requests that one producer had sent to two streams.

**Cause.** Notices went only to queries with windows. A request was dated by its last byte. And one was excused if the number before it had only just been logged, though that one had waited too.

**Fix.** Alarms with timers get the notices. A slow upload is dated by its head, in every format (`EarlierWait`). A node tells the voters of all of a producer's requests that waited together, whatever their streams, so the first of them decides.
The same mistake excused a request behind one that had just been sent again elsewhere. From level 10 that has waited too.

**Tests.** The first, and the third to fifth, of `DelaysToldTest`.
