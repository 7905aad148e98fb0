# U5: on a slow link, the Python producer never got its rows in

**Found by** a model testing the clients.

**How it showed.** At 400 kbit/s, 1.2 MB ended in `outcome_unknown` after over 2 minutes, in which the link had carried 7 MB.

**Cause.** One time-out covered the whole of a try's sending, and was at most 13 s. The socket also took megabytes at once, so the wait for the reply began while most of the body had yet to leave.

**Fix.** The time-out counts from the last bytes that left, and `TCP_NOTSENT_LOWAT` keeps the socket from hiding them. The reply may take as long again as the sending did, and that time does not count towards the request's 2 minutes. Halving the batch was no option, since a number may not be used again for other rows.

**Cost.** None that shows. In three alternate runs on a busy machine, `append` made 239,000 to 252,000 rows a second before, and 244,000 to 292,000 after.

**What is left.** Windows has no such option, so only its time-out for sending is mended. The Java client, and so `ingest`, still has the bug.

**Test.** `test_patience.py`: `test_a_try_that_is_still_sending_is_not_given_up`.
