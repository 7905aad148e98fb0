package dev.millrace.records.text;

import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns messages of JSON, as a broker holds them, into rows. A bad message harms no other. For one thread. */
public final class JsonMessages {
    private final NdjsonParser parser;
    private final NdjsonParser byName;
    private final RowsWriter rows;

    private final Schema schema;

    /** None if any time is taken. */
    private final int[] doubtedColumns;

    private final Dialect dialect;
    private final IdentityHashMap<List<String>, BitSet> leftOutByFields = new IdentityHashMap<>();
    private boolean showsCountFromZero;

    /** No less than the rows that are not encoded yet will take. */
    private long unencodedBytes;

    /** It refuses the {@link DayNumbers} that are in doubt. */
    public JsonMessages(Schema schema) {
        this(schema, List.of(), true);
    }

    public JsonMessages(Schema schema, List<Dialect.Source> sources, boolean refusesDays) {
        this(schema, Dialect.ofMessages(sources, null), refusesDays);
    }

    /** With a dialect {@linkplain Dialect#ofMessages of messages}. */
    public JsonMessages(Schema schema, Dialect dialect, boolean refusesDays) {
        this.schema = schema;
        this.dialect = dialect;
        rows = new RowsWriter(schema.types());
        parser = new NdjsonParser(schema, dialect, rows);
        byName = dialect.sources().isEmpty() ? parser : new NdjsonParser(schema, Dialect.PLAIN, rows);
        doubtedColumns = IntStream.range(0, schema.columns().size())
                .filter(column -> refusesDays && schema.columns().get(column).type() == ColumnType.TIMESTAMP)
                .toArray();
    }

    /** Adds the message's one object as a row, or throws {@link MillraceException} and adds nothing. */
    public void add(Bytes message) {
        add(message, parser);
    }

    /**
     * The same, where the message's writer may have a schema. A table then keeps the columns for which that has no field.
     *
     * @param fields the schema's, as the same list for each of its messages
     */
    public void add(Bytes message, @Nullable List<String> fields) {
        if (schema.isTable()) {
            rows.leaveOutOnly(fields == null ? new BitSet() : leftOutByFields.computeIfAbsent(fields, this::leftOutBy));
        }
        add(message, parser);
    }

    private BitSet leftOutBy(List<String> fields) {
        BitSet leftOut = new BitSet();
        leftOut.set(0, schema.columns().size());
        ColumnFinder finder = new ColumnFinder(schema, dialect);
        IntStream whole = fields.stream().mapToInt(field -> finder.find(field, 0));
        IntStream nested = dialect.sources().stream()
                .filter(source -> fields.stream()
                        .anyMatch(field -> source.startsWith(field + ".") || source.startsWith(field + "[")))
                .mapToInt(source -> finder.columnNamed(source.column()));
        IntStream.concat(whole, nested)
                .filter(column -> column != ColumnFinder.NONE)
                .forEach(leftOut::clear);
        return leftOut;
    }

    /** The same, for an object whose fields have their columns' names, whatever the sources say. */
    public void addByName(Bytes message) {
        add(message, byName);
    }

    private void add(Bytes message, NdjsonParser reader) {
        try {
            reader.readOne(message);
            checkEarlyTimes(message);
        } catch (MillraceException fault) {
            rows.discardRow();
            throw fault;
        }
        int encoded = rows.encodedBytes();
        rows.endRow();
        unencodedBytes = rows.encodedBytes() > encoded
                ? 0
                : unencodedBytes + message.length() + schema.columns().size();
    }

    /** No less than the rows so far will take. */
    public long mostBytes() {
        return rows.encodedBytes() + unencodedBytes;
    }

    /** Hands over the rows, and starts afresh. */
    public EncodedRows finish() {
        unencodedBytes = 0;
        return rows.finish();
    }

    /** Whether, while refusing day numbers, it has taken a time in 1970 that is plainly meant. */
    public boolean showsCountFromZero() {
        return showsCountFromZero;
    }

    private void checkEarlyTimes(Bytes message) {
        MillraceException doubt = null;
        for (int column : doubtedColumns) {
            if (rows.has(column) && DayNumbers.isIn1970(rows.longAt(column))) {
                String name = schema.columns().get(column).name().written();
                doubt = new DayNumbers.EarlyTime(name, rows.longAt(column), true)
                        .doubt(() -> new String(message.toArray(), StandardCharsets.UTF_8));
                if (doubt == null) {
                    showsCountFromZero = true;
                    return;
                }
            }
        }
        if (doubt != null) {
            throw doubt;
        }
    }
}
