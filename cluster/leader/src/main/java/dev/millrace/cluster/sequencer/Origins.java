package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.Member;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The current incarnation of each member, and which of its submissions have been applied. */
final class Origins {
    private static final int SKIPPED_INCARNATIONS = 1 << 20;
    private static final int LEAST_SKIPPED = 1 << 16;

    record Saved(int lastIncarnation, List<SavedOrigin> origins) {}

    record SavedOrigin(int incarnation, long settledBelow, long[] applied) {}

    private static final class Origin {
        long settledBelow;
        final LongSortedSet applied = new LongRBTreeSet();
    }

    private final Map<Integer, Origin> byIncarnation = new TreeMap<>();
    private int lastIncarnation;

    /** Gives a start of a node its incarnation. Whatever its previous start still has on the way is then ignored. */
    int admit(@Nullable Member previous) {
        if (previous != null) {
            byIncarnation.remove(previous.incarnation());
        }
        byIncarnation.put(++lastIncarnation, new Origin());
        return lastIncarnation;
    }

    /** By more than any cluster admits between two backups. */
    void skipIncarnations() {
        lastIncarnation += SKIPPED_INCARNATIONS;
    }

    /** The same, by an amount that differs each time that one backup is restored. */
    void skipIncarnationsAt(long time) {
        lastIncarnation += LEAST_SKIPPED + Math.floorMod(time, 4 * LEAST_SKIPPED);
    }

    boolean areCurrent(int[] incarnations) {
        for (int incarnation : incarnations) {
            if (!byIncarnation.containsKey(incarnation)) {
                return false;
            }
        }
        return true;
    }

    boolean isNew(Envelope envelope) {
        Origin origin = byIncarnation.get(envelope.incarnation());
        return origin != null
                && envelope.number() >= origin.settledBelow
                && !origin.applied.contains(envelope.number());
    }

    /** True the first time, when the caller must apply the submission. */
    boolean claim(Envelope envelope) {
        Origin origin = byIncarnation.get(envelope.incarnation());
        if (origin == null || !isNew(envelope)) {
            return false;
        }
        origin.applied.add(envelope.number());
        origin.settledBelow = Math.max(origin.settledBelow, envelope.settledBelow());
        while (!origin.applied.isEmpty() && origin.applied.firstLong() < origin.settledBelow) {
            origin.applied.remove(origin.applied.firstLong());
        }
        return true;
    }

    Saved snapshot() {
        List<SavedOrigin> origins = new ArrayList<>();
        byIncarnation.forEach((incarnation, origin) ->
                origins.add(new SavedOrigin(incarnation, origin.settledBelow, origin.applied.toLongArray())));
        return new Saved(lastIncarnation, origins);
    }

    void restore(Saved saved) {
        lastIncarnation = saved.lastIncarnation();
        byIncarnation.clear();
        for (SavedOrigin savedOrigin : saved.origins()) {
            Origin origin = new Origin();
            origin.settledBelow = savedOrigin.settledBelow();
            Arrays.stream(savedOrigin.applied()).forEach(origin.applied::add);
            byIncarnation.put(savedOrigin.incarnation(), origin);
        }
    }
}
