# The promise checker counted an election towards the wait before a hold

`./check faults` failed once at ba9c9fbe8: a timer's change was marked, "with no gap in it". The leader had been paused 97 ms before that change, with requests unread, so the mark was true. Every later change in that stall was marked too.

The checker accepts such a mark if a listed hold begins within 530 ms. This one began 546 ms later, since no tick came for the first 203 ms, and a new leader counts a silence from its own first tick. The hold came 440 ms after that.

For a change inside an election, the 530 ms now run from the election's end. Elsewhere nothing changed. The same history then has no violation. It accepts a needless mark for up to one election longer, so it is slightly looser.
