package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.Stock;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Staging;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Finds what an operator has deleted before its time since an archive's last commit: a stream, a table, records or results. */
final class Deletions {
    /** They go with the queries that read them, and hold nothing that those cannot compute again. Staged tables are among them. */
    private final Set<Integer> derived = new HashSet<>();

    private final Set<Integer> dropped = new HashSet<>();
    private boolean mayHaveLostRecords;
    private boolean hasPurge;

    void take(Tick tick) {
        for (Change change : tick.changes()) {
            if (change instanceof Change.StreamCreated created
                    && (created.stream().schema().isDerived() || Staging.isStaged(created.stream()))) {
                derived.add(created.stream().id());
            } else if (change instanceof Change.StreamDropped drop && !derived.remove(drop.streamId())) {
                dropped.add(drop.streamId());
            } else if (change instanceof Change.RetentionChanged changed) {
                mayHaveLostRecords |= !derived.contains(changed.streamId());
            }
            hasPurge |= change instanceof Change.ResultsPurged;
        }
    }

    /** The cluster no longer has them, so only its stock shows what they deleted. */
    void onTicksMissed() {
        mayHaveLostRecords = true;
    }

    /** In words. The view is that of the last commit, and is asked for only if the ticks give cause. */
    Optional<String> between(Supplier<ClusterView> before, Stock now) {
        List<String> names = new ArrayList<>();
        if (mayHaveLostRecords || !dropped.isEmpty()) {
            Map<Integer, Stock.Retention> left = LogCopier.streamsOf(now);
            for (StreamInfo stream : before.get().catalog().liveStreams()) {
                Stock.Retention kept = left.get(stream.id());
                if (stream.schema().isDerived() || Staging.isStaged(stream)) {
                    derived.add(stream.id());
                } else if (dropped.contains(stream.id())
                        || kept == null
                        || kept.retentionMs() < stream.retentionMs()
                        || (mayHaveLostRecords && hasExpiredEarly(kept, stream, now))) {
                    names.add(stream.name().written());
                }
            }
        }
        if (names.isEmpty()) {
            return hasPurge ? Optional.of("a PURGE") : Optional.empty();
        }
        return Optional.of(
                "a DROP or a shorter retention of " + Name.someOf(names) + (hasPurge ? ", and a PURGE" : ""));
    }

    void onCommit() {
        dropped.clear();
        mayHaveLostRecords = hasPurge = false;
    }

    /** As the records of a dropped stream do. */
    private static boolean hasExpiredEarly(Stock.Retention kept, StreamInfo before, Stock now) {
        return kept.retentionMs() == before.retentionMs()
                && kept.expiredThrough() > now.head().time() - before.retentionMs();
    }
}
