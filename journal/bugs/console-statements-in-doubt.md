# The console left statements in doubt after a stall

**How it showed.** The editor's browser test failed now and then on a busy machine, and passed on every rerun. Pausing the test's node at random for up to 2 s showed it once in three runs:
the page said that the leader had not answered in time, and that the statements may or may not have been applied.

**Cause.** Every other client numbers its statements and sends them again. The console did neither.

**Fix.** It does both, for the editor, the alarms' buttons and `DROP`. A test turns one applied request's answer into a 503.
