package dev.millrace.cluster.archive;

import dev.millrace.cluster.sequencer.ArchivedState;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Staging;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a restore of one backup would have, as far as an operator can delete it. A restore finishes a long request that is under way, so all that
 * such a request deletes counts as gone from its first tick.
 */
final class Holdings {
    private record Held(String name, long retentionMs, long outlivedThrough) {}

    private final long time;

    /** By id. Derived streams hold nothing that their queries cannot compute again, and a staged table is not yet anyone's. */
    private final Map<Integer, Held> streams = new TreeMap<>();

    /** The keys of the names that a request under way purges. */
    private final Set<String> purging = new HashSet<>();

    Holdings(ArchivedState state) {
        ClusterView view = state.view();
        time = view.time();
        Set<String> dropping = new HashSet<>();
        for (Definition statement : state.requestUnderWay()) {
            if (statement instanceof Definition.OfStreamDrop drop) {
                dropping.add(drop.statement().name().key());
            } else if (statement instanceof Definition.OfPurge purge) {
                purging.add(purge.statement().name().key());
            }
        }
        for (StreamInfo stream : view.catalog().liveStreams()) {
            if (!stream.schema().isDerived()
                    && !Staging.isStaged(stream)
                    && !dropping.contains(stream.name().key())) {
                streams.put(
                        stream.id(),
                        new Held(
                                stream.name().written(),
                                stream.retentionMs(),
                                view.retentions().outlivedThrough(stream.id())));
            }
        }
    }

    /**
     * In words, what these have lost before its time since the earlier ones. The same deletions always have the same words.
     *
     * @param view that of these holdings
     * @param purgedIds the queries whose PURGE was seen in the ticks between, which the view may have forgotten
     */
    Optional<String> deletedSince(Holdings earlier, ClusterView view, Set<Long> purgedIds) {
        Set<String> harmed = new TreeSet<>();
        earlier.streams.forEach((id, before) -> {
            Held now = streams.get(id);
            if (now == null
                    || now.retentionMs < before.retentionMs
                    || now.outlivedThrough
                            > Math.max(before.outlivedThrough, view.expiredThrough(before.retentionMs))) {
                harmed.add(before.name);
            }
        });
        Set<String> purged = new TreeSet<>(purging);
        Stream.concat(purgedIds.stream(), view.purges().after(earlier.time).keySet().stream())
                .map(id -> Optional.ofNullable(view.catalog().query(id)).map(QueryInfo::name))
                .filter(name -> name.filter(Name::isInternal).isEmpty())
                .forEach(name -> purged.add(name.map(Name::key).orElse("a dropped query")));
        purged.removeAll(earlier.purging);

        List<String> words = new ArrayList<>();
        if (!harmed.isEmpty()) {
            words.add("a DROP or a shorter retention of " + String.join(", ", harmed));
        }
        if (!purged.isEmpty()) {
            words.add("a PURGE of " + String.join(", ", purged));
        }
        return words.stream().reduce((first, second) -> first + ", and " + second);
    }
}
