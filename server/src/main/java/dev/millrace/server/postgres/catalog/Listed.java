package dev.millrace.server.postgres.catalog;

import dev.millrace.cluster.definitions.LiveNames;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Staging;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Column;
import dev.millrace.records.Limits;
import dev.millrace.records.Schema;
import dev.millrace.server.postgres.read.Relation;
import dev.millrace.server.postgres.wire.PgType;
import dev.millrace.sql.planner.ReadPlanner;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A query, alarm, table or stream, as the catalogs list it. Each is a table there.
 *
 * @param columns worked out when asked for, since that decodes a query's plan
 */
record Listed(long oid, String name, String kind, Supplier<List<Attribute>> columns) {
    /** PostgreSQL's first OID for what users create. */
    private static final long FIRST_OID = 16_384;

    record Attribute(String name, PgType type, boolean inKey) {}

    /** By OID. A query hides a stream of its name, as it does in FROM. */
    static Map<Long, Listed> allOf(LiveNames names) {
        Map<String, Listed> byName = new LinkedHashMap<>();
        for (StreamInfo stream : names.streams()) {
            if (!stream.schema().isDerived() && !Staging.isStaged(stream)) {
                String kind = stream.schema().isTable() ? "table" : "stream";
                // Later streams count down from the far end, since queries have the numbers after the early ones.
                long oid =
                        stream.id() < Limits.STREAMS_EVER ? FIRST_OID + stream.id() : Integer.MAX_VALUE - stream.id();
                byName.put(
                        stream.name().key(),
                        new Listed(oid, stream.name().key(), kind, () -> columnsOf(stream.schema())));
            }
        }
        for (QueryInfo query : names.queries()) {
            if (!query.isDropped() && !query.isUnderstudy() && !query.name().isInternal()) {
                long oid = FIRST_OID + Limits.STREAMS_EVER + query.id();
                String kind = query.registration().isAlarm() ? "alarm" : "query";
                byName.put(query.name().key(), new Listed(oid, query.name().key(), kind, () -> columnsOf(query)));
            }
        }
        Map<Long, Listed> byOid = new LinkedHashMap<>();
        byName.values().forEach(listed -> byOid.put(listed.oid, listed));
        return byOid;
    }

    private static List<Attribute> columnsOf(Schema schema) {
        List<Column> declared = schema.declaredColumns();
        return IntStream.range(0, declared.size())
                .mapToObj(index -> new Attribute(
                        declared.get(index).name().written(),
                        PgType.of(declared.get(index).type()),
                        schema.key().contains(index)))
                .toList();
    }

    private static List<Attribute> columnsOf(QueryInfo query) {
        ReadPlanner.Input row = Relation.of(query);
        return IntStream.range(0, row.columns().size())
                .mapToObj(index -> new Attribute(
                        row.columns().get(index).name(),
                        PgType.ofResult(
                                row.columns().get(index).value().type(),
                                row.flavours().get(index)),
                        false))
                .toList();
    }
}
