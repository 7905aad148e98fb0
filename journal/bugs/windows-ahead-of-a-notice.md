# Windows that overtake a notice

**Found by** tracing a simulator seed. A subscriber's node woke from a pause of 7 s, read the replicas' results before its own ticks, and sent 5 s of windows.

**How it shows.** A stream's notices come from the view of the subscriber's node, and have no position. If the subscriber resumes elsewhere with a cursor past the stall, it never gets the notice. Windows with rows keep their marks, but those that the stall left empty go untold.

**Cause.** Progress was held to the node's view, and windows were not.

**Fix.** Spans and pages already had a `knownAt`, by which they wait for a view that knows of the replica's splits and stops. It now also covers the last tick that changed a stall, a loss or a rejection in the replica's view.
That view is never behind the replica's results, except after a restart, and for that the value is saved with them. No format changes, and a node of 0.5.0 obeys the value too.

So a result waits only if its node really lacks a notice, though that may be of another stream. Three things keep the wait short:

- A node that holds a span back asks for each tick at once, since an idle one gets them only every 250 ms.
- A delay that is already covered is no change. Time can be bent in every tick.
- A read keeps its first page that came too early. It used to ask again, and a node that is always behind the newest notice would have got none.

**Other options**, neither of which was built. Holding every window until the view passes its place would add a tick's way to healthy results, and up to 250 ms on an idle node. Allowing a margin is a guess, and a window's place does not say which notices came before it, since a mark can reach back.

**Tests.** `NoticeOrderTest` withholds one node's ticks while its results flow, live and stored, and then resumes on another.
