package dev.millrace.cluster.definitions;

import static dev.millrace.records.ColumnType.TIMESTAMP;
import static dev.millrace.records.ColumnType.VARCHAR;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.Sinks;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.AlarmPattern;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sink as listings show it. It has none of its secrets. */
record ListedSink(
        Sink sink,
        Sink.State state,
        String runner,
        @Nullable Long failingSince,
        @Nullable String problem) {
    static List<ListedSink> allIn(ClusterView view) {
        List<Member> runners = view.sinks().runners();
        return view.sinks().all().stream()
                .map(sink -> new ListedSink(
                        sink.withTarget(sink.target().withoutSecrets()),
                        sink.state(view),
                        Sinks.runnerOf(sink, runners),
                        sink.failure() == null ? null : sink.failure().since(),
                        sink.problem(view).orElse(null)))
                .toList();
    }

    static Listing listingOf(List<ListedSink> sinks) {
        Listing.Builder listing = new Listing.Builder()
                .columns(VARCHAR, "name", "query", "format", "url", "state", "node")
                .columns(TIMESTAMP, "delivered_through", "failing_since")
                .columns(VARCHAR, "problem");
        for (ListedSink each : sinks) {
            listing.add(
                    each.name().written(),
                    each.sink
                            .pattern()
                            .map(AlarmPattern::sql)
                            .orElse(each.sink.query().written()),
                    each.sink.target().format().word(),
                    each.sink.target().address(),
                    each.state.word(),
                    each.runner,
                    each.sink.position().after(),
                    each.failingSince,
                    each.problem);
        }
        return listing.build();
    }

    Name name() {
        return sink.name();
    }

    /** Those that create it again. */
    List<String> statements() {
        String from = sink.pattern().map(AlarmPattern::sql).orElse(sink.query().sql());
        String create = "CREATE SINK " + name().sql() + " FROM " + from + " WITH (" + sink.target() + ")";
        return sink.paused() ? List.of(create, "ALTER SINK " + name().sql() + " PAUSE") : List.of(create);
    }
}
