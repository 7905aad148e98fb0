# What an archive keeps from before a deletion

Release 0.6.0 inferred deletions from the kinds of change in the ticks, and from two comparisons of retentions. Three bugs came of that: [J1](bugs/0.7.0-j1-kept-backup-inside-a-drop.md), [J2](bugs/0.7.0-j2-mended-retention.md) and [J3](bugs/0.7.0-j3-newest-kept-backup-thinned.md).

## The rule

`Holdings` says what a restore of one commit would have. A restore finishes a long request, so whatever such a request deletes is already left out. A commit is kept if the next one's holdings lack something of its own before its time.
So the commit before a long request is kept as soon as a commit holds any of that request, and nothing has to be remembered between runs.

| Option | Verdict |
|---|---|
| Compare two commits' holdings, with the sequencer's state kept up to date in the command | Chosen. It also notices a `PURGE` whose ticks have expired, so that limit went |
| Do not commit while a long request is under way | A standby would fall behind for as long, and records that were acknowledged meanwhile would be at risk |
| Hold the last commit with no long request until that request ends | It needs a new stored object for runs that end in between, and a way to ask the nodes. A stream dropped just after a long `CREATE` would get a backup from before that too |
| Decode the state only when the ticks give cause | A mixed list may begin with creations, so any statement would be cause, and a standby would decode 40,000 queries each second |
| Cancel the request at the restore | Most queries are gone by then |

**Cost.** The command now holds the sequencer's state for as long as it runs, and applies each command to it, as a voter does. It decodes that state once more when it starts, and again whenever it copies it afresh.

A first draft also allowed for a retention inside a long request. A test showed that no such request goes in instalments, so that went.

## How many are kept

| Option | Verdict |
|---|---|
| Thin only repeats of the same deletion, past 16 | Chosen. The words name every stream and query, so equal words mean the same deletion. They are cut short only when shown |
| Keep all | A job that purges each minute would keep 1,440 copies of the open windows, and a full archive takes no more backups |
| Keep 16 in all, but never the newest | The next run of the job would still push out the backup from before a mistake |

Distinct deletions have no bound but the day. So the kept backups' indexes are now read and listed once each, however many backups share them.
