# D10: one lost frame held a subscription for half a second inside a large window

**How it showed.** Simulator seed 347 failed `NeverSilentlyStale`: a subscriber heard nothing for 500 ms, where the beat is 100 ms. No result was wrong or lost.

**Cause.** The read of a piece, or its reply, was lost. That replica went on talking, so it counted as prompt, and nobody else was asked until the call timed out after 400 ms. Progress cannot be sent inside a window's line.

**Fix.** The read of a piece is overdue after 75 ms, or twice as long as the slowest lately took. The next replica is then asked, and the first again once all have been.

**Tests.** `LostPiecesTest`. Its second test shows that a slow link does not get each piece several times.

**Cost.** When links or disks first become slow, a few pieces are sent more than once. A window still stands, for up to 2 s, while none of its replicas can answer.
