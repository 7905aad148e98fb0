package dev.millrace.cluster.definitions;

import dev.millrace.cluster.sequencer.statements.Replacement;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.QueryPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What APPLY compares its rules with. Make it on the loop; it may then be read on any one thread. */
final class Deployed {
    final long time;
    final boolean lengthensRetentions;
    final Inventory inventory;
    final Known known;

    /** See {@link Replacement#underCounters}. */
    final Set<String> underCounters;

    /** Derived ones too, by key. */
    private final Map<String, StreamInfo> streams = new HashMap<>();

    private final Map<String, Sink> sinks = new HashMap<>();

    /** The queries whose replacements have yet to take over, by key. */
    private final Map<String, QueryInfo> leaving = new HashMap<>();

    private final Set<Long> stoppedIds = new HashSet<>();
    private final Map<Long, byte[]> replacedRules;

    Deployed(ClusterView view) {
        time = view.time();
        lengthensRetentions = view.resultRetentions().canBeLengthened();
        inventory = Inventory.of(view);
        known = new Known(view, "trial");
        underCounters = Replacement.underCounters(view);
        Catalog catalog = view.catalog();
        replacedRules = catalog.replacedRules().newestPlans();
        catalog.liveStreams().forEach(stream -> streams.put(stream.name().key(), stream));
        view.sinks().all().forEach(sink -> sinks.put(sink.name().key(), sink));
        catalog.standingStops().forEach(stop -> stoppedIds.add(stop.queryId()));
        for (QueryInfo heir : catalog.understudies()) {
            catalog.lives(heir.name()).forEach(life -> leaving.put(life.name().key(), life));
        }
    }

    @Nullable
    StreamInfo stream(String key) {
        return streams.get(key);
    }

    @Nullable
    Sink sink(Name name) {
        return sinks.get(name.key());
    }

    /** The registration that gives the windows of the name whose newest definition this is. */
    QueryInfo running(QueryInfo newest) {
        return leaving.getOrDefault(newest.name().key(), newest);
    }

    /** For an alarm, it has the newest rule. */
    QueryPlan planOf(QueryInfo query) {
        RegisteredQuery own = query.registration();
        return own.withPlan(replacedRules.getOrDefault(query.id(), own.encodedPlan()))
                .wholePlan();
    }

    boolean hasStopped(QueryInfo registration) {
        return stoppedIds.contains(registration.id());
    }
}
