# In one body of line protocol, a deletion swallowed its key's next row

**Found by** a model testing the clients.

**How it showed.** `meters,meter=7 _deleted=true` and then `meters,meter=7 feeder=18i` got 204, and left no meter 7. In two bodies they left the row.

**Cause.** `_deleted` counted as an ordinary field, so the lines were joined as parts of one point.

**Fix.** A deletion speaks for the whole row. With no stamp it is a row by itself. With a stamp it contradicts any other line of that point, in its own body or a later one, and the later line is rejected.

**Test.** `InfluxClientTest.aDeletionIsNeverJoinedToAnotherLine`.
