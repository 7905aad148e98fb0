# XL1: on a disk that another program has filled, `DROP STREAM` frees nothing (open)

**Found by** a model testing operations.

**How it shows.** With 10 MB left, a dropped stream's 100 MB were still there after 90 s. Records were refused and results waited, and `status` did not say why the drop had freed nothing. No record was lost.

**Cause.** Streams of about one retention share segments. `Compactor.step` writes a segment again only if there is room for all that it keeps, which may be 56 MB.

**Design.** Free it in steps that need little room: punch holes for the expired records, or copy the last live records and truncate the segment, a piece at a time. Until then `status` could say how much room is needed. Nothing has been tried.

**Test.** A marked case of `DiskRoomTest`.
