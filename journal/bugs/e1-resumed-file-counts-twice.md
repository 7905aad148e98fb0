# E1: a resumed file counted rows twice, or read them in two ways

It was on the first list of known bugs.

## How it showed

Each of these ended with exit 0.

- A stray quote stopped `ingest` after 50,000 of 250,000 rows. With the quote removed, the same command left 300,000 records.
- A sorted file was interrupted, a column was added, and the rerun sent everything again.
- A file stopped at the spring hour and advised another `--zone`. The rerun went on, and left 168,600 earlier rows an hour out.

## Cause

Both the file's name and its position were checksums of *parts*. Where a part ends depends on the lines after it, and a sorted part's bytes depend on the
stream's columns, so a mended file looked new. And a checksum of text says nothing about how the text was read.

## Fix

- The position is a count of rows and a `RowsDigest` of their values. It depends on no cut, no spelling and no added column that is NULL. A rerun passes over that many rows,
  even in the middle of a part, and stops if their digest differs.
- The file is found by its first 64 KiB, or else by its path. Each has a pointer to the source, which every run renews. The first request always holds that whole opening, so an opening that needs
  mending was never sent.
- A position of 0.2.0 is found under its old name and checked by parts as before. The next request replaces it with a count of rows.
- That name is a checksum of the first part, so a file that was mended there was not found, and was sent again from its start. The known issues listed this. Nothing that 0.2.0 stored ties such a file to its position,
  so `OldFiles` refuses every new file while the stream has an unfinished one of 0.2.0. To find those, a stream now tells the next source after a name, by `Condition.AskNext`.

## Tried and left

- **Parsing the whole file before sending any** also cures the first and third case. But it reads every file twice, changes the documented "says how far it got", and does
  nothing for a file that is killed and then changed.
- **Knowing a file by its first record** survives every mend, but two different files that begin alike would stop each other.
- The first version waited for half a piece, and not for a 64th. That broke `RecordSplitterTest`, whose pieces are a few bytes.

An independent review doubled rows in four more ways, now closed: a new saving followed by a move, since only the path had a pointer; `--producer-id` added halfway; following the advice to run
"the same command" when that had `--restart`; and a script that retried when the loser of two commands at once failed in tidying up.

An independent tester of the clients found two more:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A first part that a cut link held up arrived after a second command had finished, and counted again | A finished file's position is empty again, which was what a first part required | A command first stores a position before the first row, and every position names the command that stored it | `aPartThatArrivesAfterALaterCommandHasFinishedIsRefused` |
| A node paused during the tidying up, `ingest` exited with 3, and the retry sent the whole file | The position was already gone | Such a failure is only noted, and the exit code is 0 | `aFileThatIsAllInSucceedsThoughItCannotBeForgotten` |

## Tests

`ResumingTest`: `aFileGoesOnOnceAStrayQuoteIsMendedAndItIsMoved`, `aFileGoesOnAfterItIsSavedAnotherWayAndAColumnIsAdded`, `aFileStopsIfItsAcceptedRowsNowReadOtherwise`,
`aPositionOfTheReleaseBeforeStillResumes`, `aFileThatTheReleaseBeforeBeganStopsIfItsFirstPartWasMended` and `aFileThatTheReleaseBeforeBeganIsKeptInMindUntilItIsGivenUp`.

## Cost

Every row is decoded once more for the digest, and a file takes about a dozen more small requests. A new file at the path of an unfinished one needs `--restart`.
A file that is both moved and changed in its first 64 KiB is another file. A position of 0.2.0 has only its old checksums, so it does not notice a changed option.
A file that 0.2.0 abandoned stops new files for its stream until `--forget-old-files` is given once. `--restart` does not forget it, since it may be another file that is still to be finished.
