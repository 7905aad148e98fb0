package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.group.Groups;
import dev.millrace.engine.match.Lookup;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.Inquiry;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.RowScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** The answer to EXPLAIN: where a query runs, what it shares with the live ones, and what it costs. */
final class Explanation {
    private static final int NAMED_SHARERS = 5;
    private static final long NOT_REGISTERED = -1;

    private final Listing.Builder listing =
            new Listing.Builder().columns(ColumnType.VARCHAR, "item", "value", "detail");
    private final RegisteredQuery query;
    private final QueryPlan plan;
    private final FoldShape shape;

    private Explanation(RegisteredQuery query) {
        this.query = query;
        plan = query.plan();
        shape = FoldShape.inGraph(plan);
    }

    static Listing of(Inquiry.ExplainQuery explain, Inventory inventory) {
        QueryInfo query = inventory.query(new Inquiry.Subject(Inquiry.Kind.QUERY, explain.name()));
        return new Explanation(query.registration()).explain(inventory);
    }

    static Listing of(Inquiry.ExplainPlan explain, Inventory inventory) {
        StreamInfo stream =
                Objects.requireNonNull(inventory.stream(new Inquiry.Subject(Inquiry.Kind.STREAM, explain.stream())));
        QueryPlan plan = explain.plan();
        RegisteredQuery query = new RegisteredQuery(
                NOT_REGISTERED,
                stream.id(),
                explain.schemaVersion(),
                Definitions.laneOf(plan, inventory.level()),
                Engine.partitionOf(plan, ClusterView.PARTITIONS),
                0,
                Codec.of(QueryPlan.class).encode(plan).toArray(),
                false);
        return new Explanation(query).explain(inventory);
    }

    private Listing explain(Inventory inventory) {
        StreamInfo stream = inventory.streams().get(query.streamId());
        int later = stream == null ? 0 : stream.schema().version() - query.schemaVersion();
        listing.add(
                "stream",
                inventory.sourceOf(query),
                later <= 0 ? null : "as before its last " + later + " columns; shares nothing with newer queries");
        listing.add("shard", new ShardId(query.lane(), query.partition()).toString(), describe(query.lane()));
        Lookup lookup = Lookup.of(RowScope.unwrap(plan.filter()));
        listing.add("filter", lookup.name().toLowerCase(Locale.ROOT), describe(lookup));
        addSharing(inventory);
        if (query.wholePlan() instanceof QueryPlan.Matches matches) {
            Lookup opening = Lookup.of(matches.pattern().opening());
            listing.add(
                    "opening",
                    opening.name().toLowerCase(Locale.ROOT),
                    "how the shard finds the rows that may begin a match, among those that pass the filter");
            listing.add(
                    "keeps",
                    matches.pattern().lags().isEmpty() ? "open_matches" : "every_key",
                    "PREV keeps each key's last rows; without it, only keys with a match under way take room");
        } else if (plan instanceof QueryPlan.Windowed windowed) {
            addCosts(windowed);
        }
        if (query.isAlarm()) {
            listing.add("alarm", "by key", "the shard judges each of those rows, and gives only the changes");
        }
        addKeyColumns(inventory);
        return listing.build();
    }

    private void addKeyColumns(Inventory inventory) {
        String places = ResultKeys.of(query, inventory).stream()
                .map(place -> String.valueOf(place + 1))
                .collect(Collectors.joining(","));
        if (!places.isEmpty()) {
            listing.add("key_columns", places, "the columns that give its keys, counted from 1");
        }
    }

    private void addSharing(Inventory inventory) {
        List<String> sharers = new ArrayList<>();
        int alike = 0;
        for (QueryInfo other : inventory.queries()) {
            RegisteredQuery theirs = other.registration();
            if (theirs.id() != query.id() && theirs.readsSameRowsAs(query) && theirs.lane() == query.lane()) {
                QueryPlan theirPlan = theirs.plan();
                if (FoldShape.inGraph(theirPlan).equals(shape)) {
                    alike++;
                    if (theirs.partition() == query.partition()
                            && theirPlan.filter().equals(plan.filter())) {
                        sharers.add(other.name().written());
                    }
                }
            }
        }
        listing.add("shares_pass", String.valueOf(alike), "other queries whose matches are folded in the same pass");
        String named = sharers.stream().limit(NAMED_SHARERS).collect(Collectors.joining(", "));
        listing.add(
                "shares_state",
                String.valueOf(sharers.size()),
                sharers.isEmpty()
                        ? "no other query here has the same filter, keys and aggregates"
                        : "matched, folded and kept once with " + named
                                + (sharers.size() > NAMED_SHARERS ? ", ..." : ""));
    }

    private void addCosts(QueryPlan.Windowed windowed) {
        long panes = (windowed.sizeMs() + windowed.slideMs() - 1) / windowed.slideMs();
        long paneBytes = (long) Long.BYTES * Groups.wordsInPane(shape.newLayout());
        listing.add(
                "groups",
                !windowed.keptValues().isEmpty() ? "by_value" : windowed.keys().isEmpty() ? "1" : "by_key",
                (windowed.keptValues().isEmpty() ? "" : "one for each distinct value under each key; ")
                        + "each is read once for every window, which is every " + windowed.slideMs() + " ms");
        listing.add("panes", String.valueOf(panes), "at most, for each group; a slide with no records has none");
        listing.add(
                "bytes_per_group",
                String.valueOf(panes * paneBytes),
                "with every pane, on each replica; long keys and text come on top");
    }

    private static String describe(Lane lane) {
        if (lane.isHeavy()) {
            return "kept apart, since it costs too much to run beside the others";
        }
        long epochMs = lane.epochMs();
        return (lane.hasWindows() ? "groups" : "rows") + " go to the shard "
                + (epochMs > 1 ? "every " + epochMs + " ms" : "with every tick");
    }

    private static String describe(Lookup lookup) {
        return switch (lookup) {
            case NONE -> "every record counts";
            case BY_VALUE -> "a hash lookup, shared with like filters; other records cost it nothing";
            case BY_RANGE ->
                "a search of ranges or of the bounds of its arithmetic, shared with like filters; other records cost it nothing";
            case BY_SUBSTRING -> "one search of the text, shared with like filters";
            case SCAN -> "tested on every record; an equality or a range on a column would index it";
        };
    }
}
