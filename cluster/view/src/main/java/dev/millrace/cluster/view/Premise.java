package dev.millrace.cluster.view;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.Name;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The definitions on which a node has found that a request breaks no alarm. The sequencer refuses the request if they have changed by its turn,
 * and the node then judges it again. So of two requests that are harmless only one at a time, the second is judged on the first.
 *
 * <p>Voters work the digest out again when they replay the log, so its rule is a part of the log's format.
 *
 * @param replaced the alarms above these queries count, with all that they read
 * @param read these count themselves, with all that they read, and so does their absence
 */
public record Premise(List<Name> replaced, List<Name> read, long digest) {
    public static Premise of(List<Name> replaced, List<Name> read, ClusterView view) {
        return new Premise(replaced, read, digestOf(replaced, read, view));
    }

    public boolean holdsIn(ClusterView view) {
        return digest == digestOf(replaced, read, view);
    }

    /** Gives each alarm whose newest definition rests on the query, except through the derived streams that have been searched already. */
    public static void findAlarmsAbove(Name query, ClusterView view, Set<Integer> searched, Consumer<Name> found) {
        for (DerivedStream stream : view.derived().reading(query)) {
            if (searched.add(stream.streamId())) {
                view.catalog()
                        .queriesOn(stream.streamId())
                        .filter(view.catalog()::isNewestDefinition)
                        .forEach(reader -> {
                            if (reader.registration().isAlarm()) {
                                found.accept(reader.name());
                            }
                            findAlarmsAbove(reader.name(), view, searched, found);
                        });
            }
        }
    }

    /** A sum, so the order of the search does not matter. Nor does a move or a handover, which changes no newest plan. */
    private static long digestOf(List<Name> replaced, List<Name> read, ClusterView view) {
        Deque<Name> left = new ArrayDeque<>(read);
        Set<Integer> streamIds = new HashSet<>();
        replaced.forEach(name -> findAlarmsAbove(name, view, streamIds, left::add));
        Set<String> searched = new HashSet<>();
        long digest = 0;
        while (!left.isEmpty()) {
            Name name = left.remove();
            QueryInfo newest = searched.add(name.key()) ? view.catalog().newestDefinition(name) : null;
            if (newest != null) {
                RegisteredQuery query = view.catalog().replacedRules().asOf(newest.registration(), Long.MAX_VALUE);
                long plan = Bytes.of(query.encodedPlan()).checksum();
                digest += mix(mix(plan << Integer.SIZE | query.streamId())
                        + name.key().hashCode());
                DerivedStream stream = view.derived().get(query.streamId());
                if (stream != null) {
                    stream.plan().inputs().forEach(input -> left.add(input.query()));
                }
            }
        }
        return digest;
    }

    private static long mix(long value) {
        long product = value * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> Integer.SIZE);
    }
}
