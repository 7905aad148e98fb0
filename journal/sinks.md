# Sinks

**The problem.** A control room must be paged by the cluster itself: in order, at least once through any failure, and with one `Idempotency-Key` and one body for each post, whichever node retries it.

**The roofline.** A raise reaches a subscriber about two ticks after its record is sent. A sink can add as little as one HTTP call to that.

## Making a retry the same

Windows are final, but where a post ends depends on timing, and a subscription gives notices at any point among them. These were weighed, and only the last was built:

| Way | Cost |
|---|---|
| One window a post, keyed by its end | An alarm can have 100 windows a second, so a receiver 50 ms away would fall behind for good. A failover would repeat all since the last saved cursor |
| Put each body in the log | Every result of a busy query would go through Raft and into every node's ticks, which slows queries that have no sink |
| Put each post's bounds in the log before it is sent (`Parcel`) | One more tick before a post, and about 100 bytes of log. The few lines that are no windows go in as text |

The answer to one post is recorded with the next parcel, so a busy sink takes one tick and one call for each post. The sequencer takes a move only from the sink's last one, so two nodes that both
take the sink for theirs cannot send different parcels. The key is that tick's time with checksums of the sink's name and the body. After a restore or a lost end of the log, no key can come back with another body.

## A retry is a failover

A failed post ends its attempt. The failure goes in the log, passes the sink to the next node, and that node makes the body again from stored results. So the path that a dead node needs runs at every 503, a dead
receiver holds no memory and no subscription between tries, a node that alone cannot reach the receiver is passed over, and `status`, `SHOW SINKS` and the metrics read only the view.

A sink does not keep results from expiring, as a reader of results does. A dead receiver would then fill the disks, and stop other queries.

## Alertmanager

- A raise's row does not say that its key is shelved, and what is raised lacks a key that has cleared again, which is the usual reason to shelve one. So the sink asks the shard for the shelves themselves, once an attempt.
  A `SHELVE` ends the attempt, and the sequencer refuses a parcel that was cut before it.
- Shelves go with their alarm. The simulator found a paused sink that paged for shelved keys once the alarm had been dropped. If any key may have been shelved, a notice now stands for such an alarm's unsent raises.
- Alertmanager forgets an alert unless it is sent again. Keeping the firing keys in the sink would need a million keys in the view or on the node. A refresh instead reads what is raised, waits until the sink has sent the changes up to that read, and skips the keys that have changed since.
- `endsAt` is always given, since a `resolve_timeout` of under 30 s would otherwise make alerts flap.

## A sink follows a name

Changing an alarm's columns takes `DROP` and `CREATE`. If that needed `CASCADE` and took the sink with it, an alarm's owner would silently end its paging, and could not create the sink again. So the sink waits, `DROP` says so, and `status` names it.
