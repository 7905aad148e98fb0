package dev.millrace.engine.sharing;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.group.BodySlices;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/**
 * What one fold made of some rows. A partial is a run of entries, in any order and with repeats, so two partials laid
 * end to end are a partial too.
 *
 * <pre>
 * entry          query id, faults, body's length, body
 * alert body     for each row: offset, length, values as in a result
 * windowed body  length and description of the cell layout; length of the keys; each group's key behind its length;
 *                the groups' cells, as the layout writes them
 * twin's body    see {@link LateEntry}
 * </pre>
 *
 * @param queryId the newest of the fold's queries that was live when the rows were accepted. That names the fold on
 *     every node, whatever its history. It also says who may see the rows when queries start inside an epoch: exactly
 *     those that started no later than this one.
 * @param faults how often the fold's arithmetic gave NULL
 * @param body empty if there were only faults
 */
public record PartialEntry(long queryId, long faults, Bytes body) {
    public static PartialEntry read(ByteReader in) {
        return new PartialEntry(in.getUnsigned(), in.getUnsigned(), in.getBytes());
    }

    /** Reads a windowed body from just after its layout. */
    public static ByteReader afterLayout(Bytes body, CellLayout layout) {
        ByteReader in = new ByteReader(body);
        Invariants.check(in.getCount() == layout.description().length(), "a partial has its fold's layout");
        in.getRaw(layout.description().length());
        return in;
    }

    /** With only these keys. Unless that is all of them, it is windowed. */
    public PartialEntry within(KeyRange keys) {
        return keys.isAll() ? this : new PartialEntry(queryId, faults, BodySlices.cut(body, keys, 0));
    }

    public void write(ByteWriter out) {
        writeHead(queryId, faults, out).putBytes(body);
    }

    /** All that comes before the body's length. */
    public static ByteWriter writeHead(long queryId, long faults, ByteWriter out) {
        return out.putUnsigned(queryId).putUnsigned(faults);
    }
}
