package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.wire.Codec;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/** What the leader has yet to propose. What finds no room is dropped, since its sender goes on sending it. */
final class WaitingEnvelopes {
    private static final int MOST_ENVELOPES = 20_000;

    /** A larger request waits alone, and so has a tick to itself. */
    private static final long MOST_BYTES = 8 << 20;

    /** Such a request, as most that drop are, is not kept out by a long one. */
    private static final long SHORT_BYTES = 16 << 10;

    record Name(int incarnation, long number) {}

    private final Map<Name, Envelope> envelopes = new LinkedHashMap<>();

    /** Of those that are not short. */
    private final Map<Name, Long> sizes = new HashMap<>();

    boolean isEmpty() {
        return envelopes.isEmpty();
    }

    void add(Envelope envelope) {
        Name name = new Name(envelope.incarnation(), envelope.number());
        if (envelopes.size() >= MOST_ENVELOPES) {
            return;
        }
        long bytes = envelope.submission() instanceof Submission.Definitions request && !envelopes.containsKey(name)
                ? Codec.of(Submission.Definitions.class).sizeOf(request)
                : 0;
        if (bytes > SHORT_BYTES) {
            if (!sizes.isEmpty() && sizes.values().stream().reduce(bytes, Long::sum) > MOST_BYTES) {
                return;
            }
            sizes.put(name, bytes);
        }
        envelopes.put(name, envelope);
    }

    void remove(Name name) {
        envelopes.remove(name);
        sizes.remove(name);
    }

    /** Takes out those that pass the test, in order. */
    Map<Name, Envelope> take(Predicate<Envelope> test) {
        Map<Name, Envelope> taken = new LinkedHashMap<>(envelopes);
        taken.values().removeIf(test.negate());
        taken.keySet().forEach(this::remove);
        return taken;
    }

    void clear() {
        envelopes.clear();
        sizes.clear();
    }
}
