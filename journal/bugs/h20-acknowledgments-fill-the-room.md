# H20: acknowledgments can fill the room for windows, and stop a query (open)

**Found by** a model testing [H8's fix](h8-a-query-that-fits-is-stopped.md).

**How it showed.** Five alarms had 60,000 raised keys each, and windows filled two thirds of their room on a heap of 400 MB. `ACKNOWLEDGE` on each added 5 or 6%. At the fifth, an unrelated daily sum was stopped, and once an alarm too.

**Cause.** `Handling` keeps a note of about 140 bytes for each key that an order met. Notes do not count towards their alarm's own limit, but they take the node's room, and a full room stops the largest query that is no alarm.

**Why it is open.** No fix was built. Three were considered.

| Way | Against it |
|---|---|
| Leave notes out when the room is judged | They are real, and may take as much as the keys. The heap could then fill, which is worse than a stop |
| Refuse an order while the room is crowded | The node that takes it does not know the alarm's size. It would refuse one key's acknowledgment in a storm, and let in an order that fills the room at once |
| Keep one note for an order | Which keys it met depends on what was raised at that time, so they must be listed. The cure is probably to keep the note in the key's own record, which changes checkpoints |

**Test.** `QueriesThatFitTest.norDoesItStopAnotherQuery`.
