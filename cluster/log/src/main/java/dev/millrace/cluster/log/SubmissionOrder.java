package dev.millrace.cluster.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Batches become durable in any order. One with a request that follows another is submitted only after its stream's earlier batches. */
final class SubmissionOrder {
    /** Oldest first. The map is never iterated. */
    private final Map<Integer, Deque<Slot>> slotsByStream = new HashMap<>();

    /** For each batch, as it leaves to be copied. */
    Slot add(int streamId, boolean followsOthers) {
        Slot slot = new Slot(streamId, followsOthers);
        slotsByStream.computeIfAbsent(streamId, id -> new ArrayDeque<>()).add(slot);
        return slot;
    }

    /** Call one of its methods, once. */
    final class Slot {
        private final int streamId;
        private final boolean followsOthers;
        private @Nullable Runnable lastStep;

        private Slot(int streamId, boolean followsOthers) {
            this.streamId = streamId;
            this.followsOthers = followsOthers;
        }

        void submit(Runnable submission) {
            if (followsOthers) {
                end(submission);
            } else {
                submission.run();
                giveUp();
            }
        }

        void giveUp() {
            end(() -> {});
        }

        private void end(Runnable step) {
            lastStep = step;
            Deque<Slot> slots = slotsByStream.get(streamId);
            while (slots != null && !slots.isEmpty()) {
                Runnable next = slots.element().lastStep;
                if (next == null) {
                    return;
                }
                slots.remove();
                next.run();
            }
            slotsByStream.remove(streamId);
        }
    }
}
