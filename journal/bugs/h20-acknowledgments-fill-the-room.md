# H20: acknowledgments filled the room for windows, and stopped a query

**Found by** a model testing [H8's fix](h8-a-query-that-fits-is-stopped.md).

**How it showed.** Five alarms had 60,000 raised keys each, and windows filled two thirds of their room on a heap of 400 MB. `ACKNOWLEDGE` on each added 5 or 6%. At the fifth, an unrelated daily sum was stopped, and once an alarm too.

**Cause.** `Handling` kept a note of about 140 bytes for each key that an order met. Notes do not count towards their alarm's own limit, but they took the node's room, and a full room stops the largest query that is no alarm.

**Fix.** `Notes` packs them in pages, each as it differs from the one before. That takes under 15 bytes for a numbered key. Notes are then charged only for what they take past an eighth of their alarm's keys. Checkpoints are as they were.

| Also considered | Against it |
|---|---|
| Leave the old notes out when the room is judged | They could take as much as the keys, so the heap could have filled |
| Refuse an order while the room is crowded | The node that takes it does not know the alarm's size. It would refuse one key's acknowledgment in a storm, and let in an order that fills the room at once |
| Keep the note in the key's own record | Each kind of alarm has its own records, and all their checkpoints would change |

**Tests.** `QueriesThatFitTest.norDoesItStopAnotherQuery` and `NotesTest`.

**Cost.** Up to 5% of the heap can be outside the account, if alarms fill the room and every key has a note. Long keys with no common start, and shelves that outlast their keys, still take room past that eighth.
