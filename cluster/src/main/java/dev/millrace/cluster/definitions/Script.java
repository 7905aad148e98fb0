package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.table.Joins;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.sql.Inquiry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to SHOW CREATE: statements in an order that replays. A query comes before the columns that its stream or tables got
 * later, since they could change what its text means. Those that read results come last, layer by layer, unless a subquery
 * of theirs must come before such a column. A stream or table hides a query of the same name, so it follows that query's readers.
 */
final class Script {
    /** The text is null for a CREATE, which is read from the leader. */
    private record Line(Inquiry.Subject subject, @Nullable String text) {}

    /** What adds a statement, and where it goes unless another needs it sooner. */
    private record Turn(int depth, int schemaVersion, Runnable add) {}

    /** A stream's columns as they were when a query was defined. */
    private record Version(int streamId, int number) {}

    private final Inventory inventory;
    private final Set<String> teams;
    private final boolean hasAlteredTables;
    private final List<Line> lines = new ArrayList<>();
    private final Map<String, QueryInfo> queriesByKey = new HashMap<>();
    private final Map<Version, List<QueryInfo>> writtenFor = new HashMap<>();
    private final Map<String, StreamInfo> streamsByKey = new HashMap<>();

    /** By the key of a stream's name, the queries whose texts mean a query by it, or by the name of its late rows. */
    private final Map<String, List<QueryInfo>> readersOfHidden = new HashMap<>();

    private final Set<String> addedStreams = new HashSet<>();
    private final Set<Long> addedQueries = new HashSet<>();
    private final Set<Version> addedVersions = new HashSet<>();

    private Script(Inventory inventory) {
        this.inventory = inventory;
        teams = Set.copyOf(inventory.owners().teamsByUser().values());
        hasAlteredTables = inventory.streams().values().stream()
                .anyMatch(stream -> stream.schema().isTable() && stream.schema().version() > 0);
    }

    static Script ofAll(Inventory inventory) {
        Script script = new Script(inventory);
        inventory
                .queries()
                .forEach(query -> script.queriesByKey.put(query.name().key(), query));
        for (StreamInfo stream : inventory.streams().values()) {
            script.streamsByKey.put(stream.name().key(), stream);
            if (stream.schema().watermark() != null) {
                script.streamsByKey.put(Watermark.companionOf(stream.name()).key(), stream);
            }
        }
        for (QueryInfo query : inventory.queries()) {
            script.streamsHidingInputsOf(query)
                    .forEach(stream -> script.readersOfHidden
                            .computeIfAbsent(stream.name().key(), unused -> new ArrayList<>())
                            .add(query));
        }
        List<Turn> turns = new ArrayList<>();
        for (StreamInfo stream : inventory.streams().values()) {
            if (script.readersOfHidden.containsKey(stream.name().key())) {
                turns.add(new Turn(Limits.LAYERS + 1, 0, () -> script.add(stream)));
            } else {
                script.add(stream);
            }
            IntStream.rangeClosed(1, stream.schema().version())
                    .forEach(version -> turns.add(new Turn(0, version, () -> script.alter(stream, version))));
        }
        for (QueryInfo query : inventory.queries()) {
            script.versionsUnder(query)
                    .forEach(version -> script.writtenFor
                            .computeIfAbsent(version, unused -> new ArrayList<>())
                            .add(query));
            turns.add(
                    new Turn(inventory.depthOf(query), query.registration().schemaVersion(), () -> script.add(query)));
        }
        turns.sort(Comparator.comparingInt(Turn::depth).thenComparingInt(Turn::schemaVersion));
        turns.forEach(turn -> turn.add.run());
        inventory.queries().forEach(script::addOwner);
        inventory.sinks().forEach(script::add);
        return script;
    }

    static Script of(Inquiry.Subject subject, Inventory inventory) {
        Script script = new Script(inventory);
        StreamInfo stream = inventory.stream(subject);
        if (stream != null) {
            script.alter(stream, stream.schema().version());
        } else {
            script.create(inventory.query(subject));
        }
        return script;
    }

    /** Those whose texts {@link #withTexts} needs. */
    List<Inquiry.Subject> subjects() {
        return lines.stream()
                .filter(line -> line.text == null)
                .map(Line::subject)
                .toList();
    }

    Listing withTexts(List<String> texts) {
        Listing.Builder listing = new Listing.Builder().columns(ColumnType.VARCHAR, "sql");
        Iterator<String> read = texts.iterator();
        for (Line line : lines) {
            String text = line.text != null ? line.text : read.next();
            if (!text.isEmpty()) {
                listing.add(text + ";");
            }
        }
        return listing.build();
    }

    private void create(QueryInfo query) {
        lines.add(new Line(new Inquiry.Subject(Inquiry.Kind.QUERY, query.name()), null));
    }

    /** A query that its creator still has goes to whoever runs the script. */
    private void addOwner(QueryInfo query) {
        String owner = inventory.owners().of(query.name().key());
        if (owner != null && (inventory.owners().wasGiven(query.name().key()) || teams.contains(owner))) {
            String text = (query.registration().isAlarm() ? "ALTER ALARM " : "ALTER QUERY ")
                    + query.name().sql() + " OWNER TO " + new Name(owner, true).sql();
            lines.add(new Line(new Inquiry.Subject(Inquiry.Kind.QUERY, query.name()), text));
        }
    }

    /** One whose query is gone could not be created again. */
    private void add(ListedSink listed) {
        QueryInfo query = queriesByKey.get(listed.sink().query().key());
        if (listed.sink().followsMany() || (query != null && listed.sink().canFollow(query))) {
            listed.statements()
                    .forEach(text -> lines.add(new Line(new Inquiry.Subject(Inquiry.Kind.SINK, listed.name()), text)));
        }
    }

    /** Each column follows the queries that were written without it. */
    private void alter(StreamInfo stream, int toVersion) {
        add(stream);
        Schema schema = stream.schema();
        for (int version = 1; version <= toVersion; version++) {
            if (addedVersions.add(new Version(stream.id(), version))) {
                writtenFor
                        .getOrDefault(new Version(stream.id(), version - 1), List.of())
                        .forEach(this::add);
                Column added = schema.columns().get(schema.widthAt(version) - 1);
                String text = (schema.isTable() ? "ALTER TABLE " : "ALTER STREAM ")
                        + stream.name().sql() + " ADD COLUMN " + added.name().sql() + " " + added.type();
                lines.add(new Line(new Inquiry.Subject(Inquiry.Kind.STREAM, stream.name()), text));
            }
        }
    }

    private void add(StreamInfo stream) {
        String key = stream.name().key();
        if (!addedStreams.contains(key)) {
            readersOfHidden.getOrDefault(key, List.of()).forEach(this::add);
            if (addedStreams.add(key)) {
                Inquiry.Subject subject = new Inquiry.Subject(Inquiry.Kind.STREAM, stream.name());
                lines.add(new Line(subject, null));
                if (inventory.alteredRetentions().contains(stream.id())) {
                    lines.add(new Line(
                            subject,
                            "ALTER STREAM " + stream.name().sql() + " SET (retention = '" + stream.retentionMs()
                                    + " ms')"));
                }
            }
        }
    }

    /** A query follows its inputs, and the columns that it was written with. */
    private void add(QueryInfo query) {
        if (addedQueries.add(query.id())) {
            inputsOf(query).forEach(this::add);
            StreamInfo stream = inventory.streams().get(query.registration().streamId());
            if (stream != null) {
                alter(stream, query.registration().schemaVersion());
            }
            alteredTablesOf(query)
                    .forEach(table ->
                            alter(Objects.requireNonNull(inventory.streams().get(table.streamId())), table.number()));
            if (!readersOfHidden.isEmpty()) {
                Joins.tablesOf(query.registration().wholePlan()).stream()
                        .sorted()
                        .flatMap(table -> Stream.ofNullable(streamsByKey.get(table)))
                        .forEach(this::add);
            }
            create(query);
        }
    }

    private Stream<StreamInfo> streamsHidingInputsOf(QueryInfo query) {
        return partsOf(query).stream()
                .flatMap(this::inputsOf)
                .flatMap(
                        input -> Stream.ofNullable(streamsByKey.get(input.name().key())));
    }

    /** Those that its own text reads. */
    private Stream<Version> versionsUnder(QueryInfo query) {
        return partsOf(query).stream()
                .flatMap(part -> Stream.concat(
                        Stream.of(new Version(
                                part.registration().streamId(),
                                part.registration().schemaVersion())),
                        alteredTablesOf(part)))
                .distinct();
    }

    /** Those that it joins and that have ever gained a column, as it knew them. */
    private Stream<Version> alteredTablesOf(QueryInfo query) {
        if (!hasAlteredTables) {
            return Stream.empty();
        }
        return query.registration().tableVersions().entrySet().stream()
                .flatMap(joined -> Stream.ofNullable(streamsByKey.get(joined.getKey()))
                        .filter(table ->
                                table.schema().isTable() && table.schema().version() > 0)
                        .map(table -> new Version(
                                table.id(),
                                Math.min(joined.getValue(), table.schema().version()))));
    }

    /** Itself and its subqueries. */
    private List<QueryInfo> partsOf(QueryInfo query) {
        List<QueryInfo> parts = new ArrayList<>(List.of(query));
        Set<Long> seen = new HashSet<>();
        for (int next = 0; next < parts.size(); next++) {
            inputsOf(parts.get(next))
                    .filter(input -> input.name().isInternal() && seen.add(input.id()))
                    .forEach(parts::add);
        }
        return parts;
    }

    private Stream<QueryInfo> inputsOf(QueryInfo query) {
        return Stream.ofNullable(inventory.derived().get(query.registration().streamId()))
                .flatMap(results -> results.plan().inputs().stream())
                .flatMap(input ->
                        Stream.ofNullable(queriesByKey.get(input.query().key())));
    }
}
