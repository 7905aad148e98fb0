# One Netty loop for the node and its peers, and HTTP beside it

## The problem

A node must carry over 300 MB/s to its peers, take 50,000 small requests a second and write over 1M result rows a second. The same
code must run a thousand times on one box, with about 16 threads each.

## Decisions

Only the chosen design was built in each case. The others were ruled out on paper.

- **Peer sockets live on the node's loop.** Separate I/O threads would cost two wake-ups for every message, and sparse messages
  are the main cost of a large local cluster. The price is that checksums and copies take the loop's time.
- **The loop has its own task queue.** Netty 4.2 runs queued tasks for up to a second before it polls sockets again, so a task
  that yields by queueing itself would starve the network. `NettyLoop` runs tasks for 1 ms, and then lets Netty poll.
- **Frames wait in our queue, not Netty's.** Netty copies a heap buffer to direct memory when it is written, once for each peer,
  even if that peer is paused. Ours keeps the sender's array, and copies 256 KiB at a time as the socket has room.
- **Connections are one-way.** That doubles the sockets, but no two nodes ever have to agree on which connection to keep.
- **The kernel notices dead connections**, through `TCP_USER_TIMEOUT` at 2.5 s. Acknowledgments of our own would also work without
  epoll, but would double the messages on sparse links. Loopback cannot lose packets, so this has not been tested.
- **gzip is unpacked by the JDK once the body is whole.** Netty's streaming decompressor does not report a cut-off stream, and
  half of a CSV body can be valid CSV. Unpacking holds up the connection's thread.

## Measured

With a stub in place of the node, on four cores of a busy shared VM. Each figure is the second of two runs of 2 to 3 s. CPU is
that of the one thread that does the work.

| Path | Rate | CPU |
|---|---|---|
| Ingest of 80-byte bodies, 64 connections | 71,000 requests/s | 13 µs a request |
| Ingest of 1 MiB bodies | 2.2 GB/s | 278 µs a request |
| Results of two columns, 1 row a window | 3.3M rows/s | 296 ns a row |
| The same, 100 rows a window | 7.6M rows/s | 130 ns a row |
| Peer frames of 256 KiB | 3.6 GB/s | 3.9 GB a CPU second to send, 4.8 to receive |

So 300 MB/s takes under a tenth of the loop in each direction.

## What failed

We meant to support clients that close their side and then read. A test with a full pipeline showed that Netty's epoll transport
fails with `epoll_ctl: No such file or directory` when asked to read from such a socket again. It no longer is asked. A second test
showed that a long reply to such a client is still cut off, visibly. That limit stays, and is documented.
