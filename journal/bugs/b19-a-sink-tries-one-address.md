# B19: a sink tried only its host's first address

**Seen** on real processes, with a name that had two addresses. The first refused connections, and the sink kept failing while the second was healthy.

**Cause.** `ReceiverConnections` replaces the library's way of connecting, which tries each address, and resolved the name to one.

**Fix.** It tries them in order. All but the last share half of a post's 10 s, so one that drops packets cannot use up the time. Rotating the order at each post would also pass over an address that connects and then fails, but would spread one sink's alerts over Alertmanager's replicas, which do not share them.

**Test.** `HttpReceiversTest.aHostsNextAddressIsTriedIfOneRefuses`.
