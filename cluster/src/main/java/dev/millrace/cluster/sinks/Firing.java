package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.AlarmRow;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.Name;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmLabel;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The alerts that this node has fired for one sink, and has not resolved. A key can cease to be raised with no clear to send, as when its
 * alarm starts afresh or its results are lost. One that finds no room here is left to lapse then. Only the sinks' queue uses it, but for {@link #heldBytes}.
 */
final class Firing {
    private record Labels(String alarm, List<String> keyColumns, List<AlarmLabel> given) {}

    /** Those whose labels differ only in the values of their keys. */
    final class Alerts {
        final QueryInfo alarm;
        private final AlertNames names;
        private final KeySet keys = new KeySet();
        /** By the post that is under way. */
        private final Set<Bytes> resolving = new HashSet<>();

        private Alerts(QueryInfo alarm, List<AlarmLabel> given) {
            this.alarm = alarm;
            names = new AlertNames(alarm, given);
        }

        Map<String, String> labelsOf(Bytes key) {
            return names.readLabels(new ByteReader(key));
        }

        void onSending(Bytes key, boolean fires) {
            if (fires) {
                if (memory.hasRoomForKeys()) {
                    keys.add(key);
                }
                resolving.remove(key);
            } else {
                resolving.add(Bytes.of(key.toArray()));
            }
        }

        boolean contains(Bytes key) {
            return keys.contains(key);
        }

        Stream<Bytes> keys() {
            return keys.stream();
        }
    }

    private final Map<Labels, Alerts> byLabels = new LinkedHashMap<>();
    private final PostRoom memory;
    private volatile long heldBytes;

    Firing(PostRoom memory) {
        this.memory = memory;
    }

    Alerts of(QueryInfo alarm, AlertTerms terms) {
        return byLabels.computeIfAbsent(labelsOf(alarm, terms), labels -> new Alerts(alarm, terms.labels()));
    }

    /** Some that an earlier alarm of the name has left, or this one under other labels, and that it could not fire now. */
    Optional<Alerts> foreignTo(QueryInfo alarm, AlertTerms terms) {
        // Another sink may have taken over the alarm that this one followed before.
        byLabels.values()
                .removeIf(
                        alerts -> !alerts.alarm.name().key().equals(alarm.name().key()));
        return byLabels.entrySet().stream()
                .filter(some ->
                        !some.getValue().keys.isEmpty() && !some.getKey().equals(labelsOf(alarm, terms)))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    /** The labels of all that this alarm's name has. */
    Stream<Map<String, String>> labelsUnder(Name alarm) {
        return byLabels.values().stream()
                .filter(alerts -> alerts.alarm.name().key().equals(alarm.key()))
                .flatMap(alerts -> alerts.keys().map(alerts::labelsOf));
    }

    /** Call it before the next post is made. */
    void settle(boolean wasReceived) {
        for (Alerts alerts : byLabels.values()) {
            if (wasReceived) {
                alerts.resolving.forEach(alerts.keys::remove);
            }
            alerts.resolving.clear();
        }
        byLabels.values().removeIf(alerts -> alerts.keys.isEmpty());
        heldBytes = byLabels.values().stream()
                .mapToLong(alerts -> alerts.keys.heldBytes())
                .sum();
    }

    long heldBytes() {
        return heldBytes;
    }

    private static Labels labelsOf(QueryInfo alarm, AlertTerms terms) {
        return new Labels(
                alarm.name().written(), alarm.columnNames().subList(0, AlarmRow.keyCountOf(alarm)), terms.labels());
    }
}
