package dev.millrace.cluster.sequencer.history;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.Limits;
import dev.millrace.records.wire.Codec;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which ticks hold the audit entries that were copied into the log. They are filed in order and with none left out, and the log keeps
 * their ticks for {@link Limits#AUDIT_RETENTION_MS}.
 */
public final class FiledPages {
    private static final Codec<Entries> CODEC = Codec.of(Entries.class);

    /** The entries with the numbers from {@code first} through {@code last} are in the tick with this index and time. */
    public record Place(long first, long last, long tickIndex, long time) {}

    record Entries(List<AuditEntry> entries) {}

    private final NavigableMap<Long, Place> byLast = new TreeMap<>();

    static List<AuditEntry> entriesIn(Tick tick) {
        for (Change change : tick.changes()) {
            if (change instanceof Change.AuditFiled filed) {
                return CODEC.decode(filed.entries()).entries();
            }
        }
        return List.of();
    }

    /** Once all have expired this is 0 again, and what the voters still hold is filed afresh. */
    long unfiledFrom() {
        return byLast.isEmpty() ? 0 : byLast.lastKey() + 1;
    }

    /** The change must go in the tick that the view is at. */
    Change file(List<AuditEntry> entries, ClusterView view) {
        long last = entries.get(entries.size() - 1).number();
        byLast.put(last, new Place(entries.get(0).number(), last, view.tickIndex(), view.time()));
        return new Change.AuditFiled(CODEC.encode(new Entries(entries)));
    }

    @Nullable
    Place firstReaching(long number) {
        Map.Entry<Long, Place> found = byLast.ceilingEntry(number);
        return found == null ? null : found.getValue();
    }

    /** Forgets those that have expired, and gives the time from which the rest need the log's ticks. */
    public long expire(ClusterView view) {
        long expiredThrough = view.expiredThrough(Limits.AUDIT_RETENTION_MS);
        while (!byLast.isEmpty() && byLast.firstEntry().getValue().time() <= expiredThrough) {
            byLast.pollFirstEntry();
        }
        return byLast.isEmpty()
                ? Long.MAX_VALUE
                : byLast.firstEntry().getValue().time();
    }

    public List<Place> snapshot() {
        return List.copyOf(byLast.values());
    }

    void restore(List<Place> places) {
        byLast.clear();
        places.forEach(place -> byLast.put(place.last(), place));
    }
}
