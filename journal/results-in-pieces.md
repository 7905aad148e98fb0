# Results in pieces

## The problem

A window was one value from shard to socket. A span or page held it whole, a frame held the span, and every subscriber who asked held a copy until it
had read it. 1,800 sockets that never read two windows of 15 MB stalled an unrelated stream's acks for 5 s. Shards were also about
to split, by query and by key, with the split dated in the past.

## Stubs

A window over 64 KiB travels as its length. The subscriber's node asks for byte ranges of it, a few ahead of the socket. Replicas store the same
bytes, so any of them can finish a window that another began. On disk such rows lie outside their page, with a checksum for each 32 KiB.

| Option | Why not |
|---|---|
| Cut windows into fragments inside spans | A live feed is shared, so it cannot go at one subscriber's pace. Each slow reader would need the pull path anyway |
| Cut at row boundaries on the replica | It means walking every value on the loop. `RowPieces` does it on the connection's thread, and only for JSON and PostgreSQL |
| Join slices on a replica | It would hold the window whole. With stubs a join is a list of lengths |

The price is one round trip for a large window, and that a failure inside a JSON line can only close the connection. Results that 0.1.0 stored stay
inside their pages, so each piece of one reads its whole page.

## What a subscriber may hold

An even part of the share was not enough. The first of a crowd get large parts and never give them back, so N arrivals hold about ln N shares.
An allowance now starts at 4 KiB and grows by a quarter of what the socket has taken. Starting at 16 KiB overdrew the account in `LargeWindowsTest`,
with 200 idle readers on 1.3 MB. Small live windows are copied out of their block, since a slice would keep the block alive for each stalled reader.

## The stall had several causes

Longest time with no ack, one run each. The probe waits 100 ms between requests. The second row is on four shared cores, and the later ones on an 8-core VM.

| Build | ms |
|---|---|
| 0.1.0, as reported | about 5,000 |
| Stubs and allowances | 1,575 |
| Also fair turns on the HTTP threads, and `TCP_NOTSENT_LOWAT` | 1,036 |
| Also eight stored reads a shard at most | 1,443 |
| Also 256 accepts a poll, and one turn between polls | 485 |

The fourth row was a wrong guess: I blamed the loop, whose tasks turned out to wait 0.7 ms on average. Results were 43 ms late while requests took 400
to 640 ms. The probe opens a connection for each request, and stood in the accept queue behind the crowd. Netty accepts 16 a poll, and looks at its
time limit only every 64 tasks. The limit on reads stays because it is the only bound on them.

## Binary frames

Doubles were printed by the node and parsed by the client, 140,000 rows a second in the storm. The Java client now asks for the stored bytes, in frames
between the NDJSON lines, so only windows have a second form.

The gain is not well measured. Three nodes shared one slow 8-core VM, at 2M records a second, and drivers on another took turns against the warm cluster. The cold queries'
p99 was 446 and 300 ms with frames, and 504 ms with JSON. The nodes' and the driver's CPU did not differ beyond the noise. On that VM a whole second's
windows had closed after 108 ms on average, were published after 119 and written after 121, so what is left of the delay lies before delivery.
The JSON of windows is rendered as before.

Progress lines now go out 70 ms after each tenth of a second, when windows are out. They are still one send for each subscription.

## Following two replicas

`Sources` judged each replica's timeliness, and widened to all three after 200 ms. In `LiveDeliveryTest` a paused replica cost up to 300 ms, and now
costs under 3. The price is a second copy of the spans. A feed that is late all the same follows every replica. A replica is still followed by every
node whose subscribers want its shard; passing spans down a tree was not tried.

Each change in a feed's queries sends the whole list again, so a feed now asks about once in 50 ms at most. I suspected those requests of the stall of
several seconds when 40,000 queries, 600 subscribers and the load first reach a new cluster on that VM. The stall stayed, and its cause is not found.

## The subscription that stood still for 5.6 s

It was not reproduced, but the old reader had a fault that fits. Its timeout doubled whenever all replicas had said no, even at once, so a few rounds of
"not yet" took it to 3.2 s. It then waited that long for each silent replica in turn, and looked at its 2 s deadline only between rounds. A node
that is catching up after a partition meets just that. `ReplicaRead` looks at its deadline every 25 ms, and goes on to the next replica as soon as one is
not prompt.
