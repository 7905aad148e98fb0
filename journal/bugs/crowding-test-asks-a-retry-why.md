# A test asked a retry why a load was refused

`CrowdingLoadsTest.aLoadStopsNoQueryAndLosesNothing` failed on five nodes at ba9c9fbe8. It sent the refused load again 15 s later, and expected "would stop a query". It got the same code, with "was refused for want of room for tables; send these rows under a new number".

Each node's claim was printed at both times. The first refusal had the expected words, and a replica then moved between two nodes. The retry's message comes only from the log, so by then the entry node and the leader had both found room, and only the spent number stood in its way.
That is the documented rule for a refused number. No query stopped, and the table was right. Which change moved the replica, and whether that is what made room, was not traced.

The test now demands the words and the code of the first refusal itself, in all its cases. Before, any failure ended its loads. It still demands the retry's code, but no longer that the retry is refused for the first reason.
