# A tick was dated ahead of the clock

When ticks began to follow [their round](../rounds.md) at once, each was dated a millisecond after its last submission came. The aim was that no record's `accepted_at`,
which is the tick's time less one, should be earlier than its sending. But where a commit takes under a millisecond, a subscriber then heard of progress before its time.
`NeverSilentlyStale` caught it in seeds 73, 105, 106 and 117.

Waiting for the next millisecond would keep both properties, and cost every tick a timer and up to 1 ms. The contract allows `accepted_at` to be 100 ms off, so a tick now takes the
present time. A record that is sent, synced and submitted within one millisecond is stamped with the one before.
