package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Schema;
import dev.millrace.sql.Inquiry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The answer to SHOW CREATE: statements in an order that replays. A query comes before the columns that its stream got
 * later, since they could change what its text means. So they keep the order in which they were made, but that a
 * reader waits for an input that was started again after it.
 */
final class Script {
    /** The text is null for a CREATE, which is read from the leader. */
    private record Line(Inquiry.Subject subject, @Nullable String text) {}

    private final List<Line> lines = new ArrayList<>();

    /** By stream id, the version that the lines so far have brought it to. */
    private final Map<Integer, Integer> versions = new HashMap<>();

    private Script() {}

    static Script ofAll(Inventory inventory) {
        Script script = new Script();
        inventory.streams().values().forEach(script::add);
        List<QueryInfo> waiting = inventory.queries();
        for (int depth = 0; !waiting.isEmpty(); depth++) {
            waiting = script.addAllThatCan(waiting, depth > Limits.LAYERS, inventory);
        }
        inventory
                .streams()
                .values()
                .forEach(stream -> script.alter(stream, stream.schema().version()));
        return script;
    }

    static Script of(Inquiry.Subject subject, Inventory inventory) {
        Script script = new Script();
        StreamInfo stream = inventory.stream(subject);
        if (stream != null) {
            script.add(stream);
            script.alter(stream, stream.schema().version());
        } else {
            script.add(inventory.query(subject));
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

    /** Returns those whose inputs are still to come. What a stopped reader read is forgotten, so it goes last. */
    private List<QueryInfo> addAllThatCan(List<QueryInfo> queries, boolean isLast, Inventory inventory) {
        Set<String> toCome =
                queries.stream().map(query -> query.name().key()).collect(Collectors.toCollection(HashSet::new));
        List<QueryInfo> waiting = new ArrayList<>();
        for (QueryInfo query : queries) {
            StreamInfo stream = inventory.streams().get(query.registration().streamId());
            DerivedStream results = inventory.derived().get(query.registration().streamId());
            if (stream != null) {
                alter(stream, query.registration().schemaVersion());
            } else if (!isLast
                    && (results == null
                            || results.plan().inputs().stream()
                                    .anyMatch(input ->
                                            toCome.contains(input.query().key())))) {
                waiting.add(query);
                continue;
            }
            add(query);
            toCome.remove(query.name().key());
        }
        return waiting;
    }

    private void add(StreamInfo stream) {
        lines.add(new Line(new Inquiry.Subject(Inquiry.Kind.STREAM, stream.name()), null));
    }

    private void alter(StreamInfo stream, int toVersion) {
        Schema schema = stream.schema();
        for (int version = versions.getOrDefault(stream.id(), 0) + 1; version <= toVersion; version++) {
            Column added = schema.columns().get(schema.widthAt(version) - 1);
            String text = "ALTER STREAM " + stream.name().sql() + " ADD COLUMN "
                    + added.name().sql() + " " + added.type();
            lines.add(new Line(new Inquiry.Subject(Inquiry.Kind.STREAM, stream.name()), text));
            versions.put(stream.id(), version);
        }
    }

    private void add(QueryInfo query) {
        lines.add(new Line(new Inquiry.Subject(Inquiry.Kind.QUERY, query.name()), null));
    }
}
