# W41: a new query over results missed the mark of an input's empty window

**How it showed.** It was found by reading, and a test confirmed it. A node paused early in a minute, and ten seconds later a query was created over a query of minutes. That minute had no rows, perhaps through the
pause. The reader's window over it was neither partial nor marked.

**Cause.** An empty window has no line to carry a mark, so the sequencer passes each stall on to the derived streams that exist then. A new one was given only the delays that were still under way. But it reads
the inputs' open windows whole, and those may have begun long before.

**Fix,** from the fifth edition. A new derived stream is marked for each open window of an input that starts before the last delay, gap or clock step ended, or on measured time before the stream's last mark did. The
view now remembers the last gap or step, and its snapshot has it as a `TimeBent`. The restart that began the edition stands in for those before it.

**Tests.** `StalledInputsTest`.

**Cost.** An input on measured time that was created in the last seconds of a mark may pass one on that it does not have itself.
