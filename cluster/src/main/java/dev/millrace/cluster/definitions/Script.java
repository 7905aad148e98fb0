package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Schema;
import dev.millrace.sql.Inquiry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to SHOW CREATE: statements in an order that replays. A query comes before the columns that its stream got
 * later, since they could change what its text means. Those that read results come last, layer by layer.
 */
final class Script {
    /** The text is null for a CREATE, which is read from the leader. */
    private record Line(
            Inquiry.Subject subject,
            int depth,
            int schemaVersion,
            @Nullable String text) {}

    private final List<Line> lines = new ArrayList<>();

    private Script() {}

    static Script ofAll(Inventory inventory) {
        Script script = new Script();
        inventory.streams().values().forEach(script::add);
        inventory.queries().forEach(query -> script.add(query, inventory));
        script.lines.sort(Comparator.comparingInt(Line::depth).thenComparingInt(Line::schemaVersion));
        return script;
    }

    static Script of(Inquiry.Subject subject, Inventory inventory) {
        Script script = new Script();
        StreamInfo stream = inventory.stream(subject);
        if (stream != null) {
            script.add(stream);
        } else {
            script.add(inventory.query(subject), inventory);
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

    private void add(StreamInfo stream) {
        Inquiry.Subject subject = new Inquiry.Subject(Inquiry.Kind.STREAM, stream.name());
        lines.add(new Line(subject, 0, 0, null));
        Schema schema = stream.schema();
        for (int version = 1; version <= schema.version(); version++) {
            Column added = schema.columns().get(schema.widthAt(version) - 1);
            String text = "ALTER STREAM " + stream.name().sql() + " ADD COLUMN "
                    + added.name().sql() + " " + added.type();
            lines.add(new Line(subject, 0, version, text));
        }
    }

    private void add(QueryInfo query, Inventory inventory) {
        Inquiry.Subject subject = new Inquiry.Subject(Inquiry.Kind.QUERY, query.name());
        lines.add(
                new Line(subject, inventory.depthOf(query), query.registration().schemaVersion(), null));
    }
}
