# J7: a Python client with short-lived producers sent no witness

**Found by** a model testing the clients.

**How it showed.** A program that made a producer for each batch lost an acknowledged record to a rollback of every disk, and nobody was told.

**Cause.** Each producer had a witness of its own, which began at 0.

**Fix.** The client has one, by the Java client's rules: only a reply to a request that carried it may replace it, and another cluster's name resets it.

**Test.** `test_witness.py`.
