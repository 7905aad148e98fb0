package dev.millrace.client.transport;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of a producer whose requests keep their order. Each follows the nearest one before it, so one that fails for good
 * holds up no other. It belongs to the route's thread.
 */
final class Chain {
    private final NavigableMap<Long, Call> callsBySequence = new TreeMap<>();

    Link add(long sequence, Call call) {
        callsBySequence.put(sequence, call);
        return new Link(sequence);
    }

    /** One call's place. */
    final class Link {
        private final long sequence;

        private Link(long sequence) {
            this.sequence = sequence;
        }

        @Nullable
        Call before() {
            Map.Entry<Long, Call> entry = callsBySequence.lowerEntry(sequence);
            return entry == null ? null : entry.getValue();
        }

        @Nullable
        Call next() {
            Map.Entry<Long, Call> entry = callsBySequence.higherEntry(sequence);
            return entry == null ? null : entry.getValue();
        }

        void wakeNext() {
            Call next = next();
            if (next != null) {
                next.onPredecessorChanged();
            }
        }

        void leave() {
            callsBySequence.remove(sequence);
            wakeNext();
        }
    }
}
