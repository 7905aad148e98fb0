package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.AlarmCounts;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Charges;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.NamePattern;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Sink;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.AlarmPattern;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts what sinks of many alarms need for each alarm that they follow, through one request. Any one node may come to run them all. */
final class SinkRoom {
    private record Followed(AlarmPattern written, NamePattern names) {}

    private final ClusterView view;
    private final Map<String, Followed> bySink = new HashMap<>();
    /** The alarms that the request has created or dropped so far. */
    private final Map<Long, Name> created = new LinkedHashMap<>();

    private final Map<Long, Name> dropped = new LinkedHashMap<>();

    SinkRoom(ClusterView view) {
        this.view = view;
        view.sinks().all().forEach(this::define);
    }

    /** Before the request. */
    long usedBytes() {
        return Charges.FOLLOWED_ALARM_BYTES
                * view.sinks().all().stream()
                        .flatMap(sink -> sink.pattern().stream())
                        .mapToLong(view.catalog().alarmCounts()::like)
                        .sum();
    }

    /** Call it for each of the request's changes in turn. */
    long growthBy(Change change) {
        return Charges.FOLLOWED_ALARM_BYTES * pairsAddedBy(change);
    }

    private long pairsAddedBy(Change change) {
        if (change instanceof Change.QueryCreated made && AlarmCounts.isCounted(made.query())) {
            created.put(made.query().id(), made.query().name());
            return sinksOf(made.query().name());
        } else if (change instanceof Change.QueryDropped drop) {
            Name alarm = created.remove(drop.queryId());
            QueryInfo query = view.catalog().query(drop.queryId());
            if (alarm == null && query != null && AlarmCounts.isCounted(query)) {
                alarm = query.name();
                dropped.put(query.id(), alarm);
            }
            return alarm == null ? 0 : -sinksOf(alarm);
        } else if (change instanceof Change.SinkDefined defined) {
            long before = alarmsOf(bySink.remove(defined.sink().name().key()));
            define(defined.sink());
            return alarmsOf(bySink.get(defined.sink().name().key())) - before;
        }
        return change instanceof Change.SinkDropped drop
                ? -alarmsOf(bySink.remove(drop.sink().key()))
                : 0;
    }

    private void define(Sink sink) {
        sink.pattern()
                .ifPresent(pattern ->
                        bySink.put(sink.name().key(), new Followed(pattern, new NamePattern(pattern.text()))));
    }

    private long sinksOf(Name alarm) {
        return bySink.values().stream()
                .filter(followed -> followed.names().matches(alarm))
                .count();
    }

    private long alarmsOf(@Nullable Followed followed) {
        return followed == null
                ? 0
                : view.catalog().alarmCounts().like(followed.written())
                        + created.values().stream()
                                .filter(followed.names()::matches)
                                .count()
                        - dropped.values().stream()
                                .filter(followed.names()::matches)
                                .count();
    }
}
