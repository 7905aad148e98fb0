package dev.millrace.cluster.sequencer.batches;

import dev.millrace.cluster.sequencer.batches.ProducerTable.Saved;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The producers that have been silent for a day. Nothing here is forgotten by time, only for room. The latest keep their numbers and replies.
 * Earlier ones keep only their highest number, which is enough to refuse a repeat.
 */
final class IdleProducers {
    private static final int BYTES_BESIDE_AN_ID = 160;

    /** In a snapshot, in place of the time of the last request. */
    private static final long WHOLE = -1;

    /** The same for the one item whose entries are the pairs of {@link #highestByHash}. */
    private static final long PAIRS = -2;

    /** Both have the oldest first. */
    private final Map<String, Saved> whole = new LinkedHashMap<>();

    private final Long2LongLinkedOpenHashMap highestByHash = new Long2LongLinkedOpenHashMap();
    private long wholeBytes;

    void add(Saved producer) {
        remove(producer.id());
        whole.put(
                producer.id(),
                new Saved(
                        producer.id(), WHOLE, producer.forgottenThrough(), producer.entries(), producer.sqlReplies()));
        wholeBytes += bytesOf(producer);
        while (wholeBytes > Limits.IDLE_PRODUCER_BYTES) {
            Saved oldest = whole.values().iterator().next();
            remove(oldest.id());
            highestByHash.put(ProducerNumber.hashOf(oldest.id()), oldest.highest());
            if (highestByHash.size() > Limits.IDLE_PRODUCERS) {
                highestByHash.removeFirstLong();
            }
        }
    }

    /** Gives what was kept of it, if anything. */
    @Nullable
    Saved remove(String id) {
        Saved kept = whole.remove(id);
        if (kept != null) {
            wholeBytes -= bytesOf(kept);
            return kept;
        }
        long hash = ProducerNumber.hashOf(id);
        return highestByHash.containsKey(hash)
                ? new Saved(id, WHOLE, highestByHash.remove(hash), new long[0], List.of())
                : null;
    }

    /** In the shape of the live producers, and empty while there are none, so that the release before can read the snapshot until then. */
    List<Saved> snapshot() {
        List<Saved> saved = new ArrayList<>(whole.values());
        if (!highestByHash.isEmpty()) {
            long[] pairs = new long[2 * highestByHash.size()];
            int at = 0;
            for (Long2LongMap.Entry each : highestByHash.long2LongEntrySet()) {
                pairs[at++] = each.getLongKey();
                pairs[at++] = each.getLongValue();
            }
            saved.add(new Saved("", PAIRS, -1, pairs, List.of()));
        }
        return saved;
    }

    /** Takes its own items, and returns the others. */
    List<Saved> restore(List<Saved> all) {
        whole.clear();
        highestByHash.clear();
        wholeBytes = 0;
        List<Saved> live = new ArrayList<>();
        for (Saved saved : all) {
            if (saved.lastRequestAt() == WHOLE) {
                add(saved);
            } else if (saved.lastRequestAt() == PAIRS) {
                for (int at = 0; at < saved.entries().length; at += 2) {
                    highestByHash.put(saved.entries()[at], saved.entries()[at + 1]);
                }
            } else {
                live.add(saved);
            }
        }
        return live;
    }

    private static long bytesOf(Saved producer) {
        return BYTES_BESIDE_AN_ID + producer.id().length() + producer.bytes();
    }
}
