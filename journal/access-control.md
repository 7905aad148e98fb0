# One gate, and where tokens live

## The problem

HTTP was the only interface, and several more were planned. Each would have to check roles, keep producer ids apart and end
subscriptions on revocation, and one that forgot would fail silently. Tokens also had to work on any node at once, and a node
with no leader had to accept `declare-lost`, which may be the only way to get one.

## Where the check is

| Option | Why not, or why |
|---|---|
| Each protocol calls `require(role)` | Forgetting it compiles |
| A `Caller` argument on every method of `NodeApi` | The same, one level down |
| **A protocol gets a `Session` for a token, and never the node** | `CheckedSession` implements `NodeApi`, so a new method does not compile until it has its roles |

Only the last was built. Within a quarter of an hour two new methods, `raised` and `acceptLoss`, arrived with their roles. The HTTP
table names roles too, so that a request is refused before its body is read, and a test compares the OpenAPI file with it.

Ownership is judged on the changes that a request would make, and not on its statements. The guess was that this would cover
`CREATE OR REPLACE` unaided, as a drop and a create. It did not: a replacement starts as an understudy and drops nothing, so it
needed a case of its own.

## Tokens

The hashes are in every node's view, so a check is one SHA-256 and one look-up, with no message.

- **An unknown token may be a new one.** It is refused only after a fresh tick. A barrier for each request would let a stranger
  load the sequencer, so all who wait share one, and a node has only one in flight.
- **A stale node may have missed a revocation.** After 2 s with no tick it refuses with a retryable 503. Metrics and
  `declare-lost` are exempt, since that is when they are needed.
- **A restarted node with no leader has no view at all.** Trusting the first token there would bring it back after revocation,
  with the power to declare nodes lost. So each node keeps the hashes in a small file. A node with an empty disk still has only
  the first token, which the manual says.
- **Revoking needs no list of subscriptions.** Each gets a progress line every 100 ms, and the token is checked on delivery.
- **Creating a token must survive a retry.** The client hedges, and two nodes would draw two secrets for one name. So the command
  draws the secret and sends its hash.
- **Reserves doze with no view,** so they would not hear of a revocation. A secure one stays awake. What that costs in a large
  cluster was not measured.

## The audit record

A stream would have given retention and queries for nothing, but its rows could not be committed with the change that they
describe. So the record is in the voters' state. That goes into every snapshot, so it is bounded, and one entry holds all of a
request's names: otherwise a single burst of 40,000 queries would take up two fifths of it. A user who makes changes without
pause can still push old entries out.

## Fuzzing

The earlier tests flipped, changed and cut bytes. The shared fuzzer also inserts, deletes, writes extreme numbers, repeats a span
20,000 times, and bounds what the parser allocates. It runs on the three record formats, the frames between nodes, every record
that `Codec` can encode, URLs and two JSON bodies.

It found one fault, at seed 5229 of `CodecTest`: 20,008 bytes of nested values overflowed the stack. A plan is such a value, and
an error on a node's loop stops it. Nesting is now limited to a little over the deepest expression.

Ten times as many seeds found nothing more in the product. Seed 45111 of the frames did find the test too strict: four bytes of
0xFF are their own CRC-32C, so the fuzzer had written a sound frame.

It does not fuzz what a node does with a well-formed message. Nodes trust each other, which is why their TLS is mutual.
