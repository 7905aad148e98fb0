# Refusing a drain

`drain` took three nodes down to one, and `status` said Ready with no problems. The rule is in the sequencer, since two drains at once would each
pass a check on the receiving node. It is a new kind of submission: under a new rule for the old kind, a replay of an old log would refuse a drain
that had happened. There is no flag to force it. Stopping a node and declaring it lost does that, and `status` then keeps saying what was given up.
