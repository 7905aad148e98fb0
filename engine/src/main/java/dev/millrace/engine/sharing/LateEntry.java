package dev.millrace.engine.sharing;

import dev.millrace.engine.LateRows;
import dev.millrace.engine.Twin;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;

/**
 * The rows that one fold matched and left out. In a partial, it is an entry that names the {@link Twin} of the fold's query.
 *
 * @param audience which of the fold's queries were live when the rows were accepted
 */
public record LateEntry(Audience audience, LateRows rows) {
    /** Those that started no later than this query, and at this time had taken over, if they do, and not ended. */
    public record Audience(long queryId, long time) {}

    public static LateEntry of(PartialEntry entry) {
        ByteReader in = new ByteReader(entry.body());
        Audience audience = new Audience(Twin.queryOf(entry.queryId()), in.getUnsigned());
        return new LateEntry(audience, LateRows.read(in.getRaw(in.remaining())));
    }

    public void write(ByteWriter out) {
        ByteWriter body = new ByteWriter().putUnsigned(audience.time).putRaw(rows.toRow());
        new PartialEntry(Twin.idOf(audience.queryId), 0, body.view()).write(out);
    }
}
