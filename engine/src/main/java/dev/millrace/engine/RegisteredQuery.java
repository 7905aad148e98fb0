package dev.millrace.engine;

import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.plan.QueryPlan;

/**
 * A query as the log registered it. Every node holds all of them, so the plan stays encoded.
 *
 * @param id never reused, and rising in order of registration
 * @param partition which of its lane's shards has its windows
 * @param startsAt it sees the records accepted at or after this instant, which may be inside an epoch
 */
public record RegisteredQuery(long id, int streamId, Lane lane, int partition, long startsAt, byte[] encodedPlan) {
    public QueryPlan plan() {
        return Codec.of(QueryPlan.class).decode(Bytes.of(encodedPlan));
    }
}
