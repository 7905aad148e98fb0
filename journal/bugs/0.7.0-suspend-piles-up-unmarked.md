# A suspended machine piled its outage into one window, unmarked

**Who found it.** A model that tested the core of 0.6.0.

**How it showed.** After a suspend of 20 s, a window of 1 s gave 210 kW for 10 with no mark, and a sag of 12 s gave no line.

**Cause.** Every watch for stalls reads the steady clock, which stops with the machine. The wall clock's step was held back as a possible mistake.

**Options.** The leader's own step could count as a stall, but one wrong clock in three would then mark every stream. The marks could last as long as the step, but a mistaken step of a day would then mark 10 minutes.

**Fix.** From level 10, a step forward of most voters' clocks is a stall. The leader keeps windows open from its own step until the others have reported. The backlog stays marked for as long as stamps or `Request-Age` show it.

**What is left (XZ13).** A backlog with neither, which takes over 3 s to land, is not marked to its end. One suspended node that served nobody dates a request that lay there from its waking. A fix could mark for as long as the step, and end that when the step is undone.

**Test.** `DelaysToldTest.aStepForwardIsAStallSinceASuspendLooksTheSame`.
