package dev.millrace.cluster.definitions;

import static dev.millrace.records.ColumnType.BIGINT;
import static dev.millrace.records.ColumnType.BOOLEAN;
import static dev.millrace.records.ColumnType.TIMESTAMP;
import static dev.millrace.records.ColumnType.VARCHAR;

import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.NamePattern;
import dev.millrace.cluster.view.Owners;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.expression.TextOrder;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Inquiry;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The answers to SHOW and DESCRIBE. */
final class Listings {
    private Listings() {}

    static Listing show(Inquiry.Show show, Inventory inventory) {
        return switch (show.kind()) {
            case STREAM -> streams(chosen(withKey(false, inventory), StreamInfo::name, show), inventory);
            case TABLE -> tables(chosen(withKey(true, inventory), StreamInfo::name, show));
            case QUERY -> queries(chosen(inventory.queries(), QueryInfo::name, show), inventory, false);
            case OWNER -> owners(show, inventory.owners());
            case SINK -> ListedSink.listingOf(chosen(inventory.sinks(), ListedSink::name, show));
            case ALARM -> queries(chosen(alarms(inventory), QueryInfo::name, show), inventory, true);
        };
    }

    static Listing describe(Inquiry.Subject subject, Inventory inventory) {
        Listing.Builder listing =
                new Listing.Builder().columns(VARCHAR, "name", "type").columns(BOOLEAN, "built_in");
        StreamInfo stream = inventory.stream(subject);
        if (stream != null) {
            stream.schema()
                    .declaredColumns()
                    .forEach(column ->
                            listing.add(column.name().written(), column.type().name(), false));
            if (stream.schema().isTable()) {
                listing.add(Schema.DELETED.name().written(), BOOLEAN.name(), true);
            } else {
                listing.add("accepted_at", TIMESTAMP.name(), true);
            }
        } else {
            QueryInfo query = inventory.query(subject);
            List<ColumnType> types = query.registration().wholePlan().resultTypes();
            for (int i = 0; i < types.size(); i++) {
                listing.add(query.columnNames().get(i), types.get(i).name(), false);
            }
        }
        return listing.build();
    }

    private static String kindOf(RegisteredQuery query, boolean windowed) {
        if (query.findsPatterns()) {
            return "pattern";
        }
        return query.isAlarm() ? "alarm" : query.keepsLatestRows() ? "latest" : windowed ? "window" : "alert";
    }

    private static List<QueryInfo> alarms(Inventory inventory) {
        return inventory.queries().stream()
                .filter(query -> query.registration().isAlarm())
                .toList();
    }

    private static List<StreamInfo> withKey(boolean keyed, Inventory inventory) {
        return inventory.streams().values().stream()
                .filter(stream -> stream.schema().isTable() == keyed)
                .toList();
    }

    private static Listing owners(Inquiry.Show show, Owners owners) {
        Map<String, String> members = new TreeMap<>();
        owners.teamsByUser().forEach((user, team) -> members.merge(team, user, (some, more) -> some + ", " + more));
        Set<String> names = new TreeSet<>(members.keySet());
        names.addAll(owners.counts().keySet());
        names.addAll(owners.limits().keySet());
        Listing.Builder listing =
                new Listing.Builder().columns(VARCHAR, "name", "users").columns(BIGINT, "queries", "max_queries");
        for (String name : chosen(names, Name::unquoted, show)) {
            listing.add(
                    name,
                    members.get(name),
                    owners.counts().getOrDefault(name, 0),
                    owners.limits().get(name));
        }
        return listing.build();
    }

    private static Listing tables(List<StreamInfo> tables) {
        Listing.Builder listing = new Listing.Builder()
                .columns(VARCHAR, "name", "key")
                .columns(BIGINT, "columns")
                .columns(TIMESTAMP, "created_at");
        for (StreamInfo table : tables) {
            List<Column> columns = table.schema().declaredColumns();
            List<String> key = table.schema().key().stream()
                    .map(column -> columns.get(column).name().written())
                    .toList();
            listing.add(table.name().written(), String.join(", ", key), columns.size(), table.createdAt());
        }
        return listing.build();
    }

    private static Listing streams(List<StreamInfo> streams, Inventory inventory) {
        Map<Integer, Integer> readers = new HashMap<>();
        inventory.queries().forEach(query -> readers.merge(query.registration().streamId(), 1, Integer::sum));
        Listing.Builder listing = new Listing.Builder()
                .columns(VARCHAR, "name")
                .columns(BIGINT, "columns", "records", "queries", "retention_ms")
                .columns(TIMESTAMP, "created_at");
        for (StreamInfo stream : streams) {
            listing.add(
                    stream.name().written(),
                    stream.schema().columns().size(),
                    inventory.nextOffsets().getOrDefault(stream.id(), 0L),
                    readers.getOrDefault(stream.id(), 0),
                    stream.retentionMs(),
                    stream.createdAt());
        }
        return listing.build();
    }

    private static Listing queries(List<QueryInfo> queries, Inventory inventory, boolean areAlarms) {
        Listing.Builder listing = new Listing.Builder()
                .columns(VARCHAR, "name", "stream", "kind")
                .columns(BIGINT, "slide_ms", "size_ms", "retention_ms")
                .columns(TIMESTAMP, "starts_at")
                .columns(BOOLEAN, "heavy", "replacing")
                .columns(TIMESTAMP, "results_after", "stopped_at")
                .columns(VARCHAR, "stop_reason", "owner");
        if (areAlarms) {
            listing.columns(BOOLEAN, "backfilling");
        }
        for (QueryInfo query : queries) {
            QueryPlan.Windowed windowed = query.registration().plan() instanceof QueryPlan.Windowed plan ? plan : null;
            QueryStop stop = inventory.stops().get(query.name().key());
            @Nullable
            Object[] row = {
                inventory.shadowed().contains(query.name())
                        ? query.name().key()
                        : query.name().written(),
                inventory.sourceOf(query.registration()),
                kindOf(query.registration(), windowed != null),
                windowed == null ? null : windowed.slideMs(),
                windowed == null ? null : windowed.sizeMs(),
                query.retentionMs(),
                query.startsAt(),
                inventory.forkedIds().contains(query.id()),
                query.isUnderstudy(),
                inventory.resultsAfter(query),
                stop == null ? null : stop.at(),
                stop == null ? null : stop.message(),
                inventory.owners().of(query.name().key()),
                inventory.backfillingIds().contains(query.id())
            };
            listing.add(areAlarms ? row : Arrays.copyOf(row, row.length - 1));
        }
        return listing.build();
    }

    private static <T> List<T> chosen(Collection<T> all, Function<T, Name> nameOf, Inquiry.Show show) {
        NamePattern pattern = new NamePattern(show.pattern());
        return all.stream()
                .filter(each -> pattern.matches(nameOf.apply(each)))
                .map(each -> Map.entry(nameOf.apply(each).written().toLowerCase(Locale.ROOT), each))
                .sorted(Map.Entry.comparingByKey(TextOrder::compare))
                .limit(show.limit())
                .map(Map.Entry::getValue)
                .toList();
    }
}
