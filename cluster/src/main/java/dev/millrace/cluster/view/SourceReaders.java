package dev.millrace.cluster.view;

import dev.millrace.engine.table.Joins;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Set;

/** Finds the queries that lack a source's lost rows. A plan is costly to decode, so it remembers, and is for one state of the catalog. */
public final class SourceReaders {
    private final Catalog catalog;
    private final Long2ObjectMap<Set<String>> tablesByQuery = new Long2ObjectOpenHashMap<>();

    public SourceReaders(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Whether the query itself ran then, and the rows were records of its stream, or changes of a table that it joined. That may be dropped by now. */
    public boolean wouldHaveRead(QueryInfo query, Change.SourceLost loss) {
        int streamId = query.registration().streamId();
        if (!Lives.ranIn(query, loss.span())) {
            return false;
        } else if (streamId == loss.streamId()) {
            return !catalog.isReader(query);
        }
        StreamInfo source = catalog.stream(loss.streamId());
        TableInfo table = catalog.table(source.id());
        return (table == null ? source.schema().isTable() : table.joinedBy().contains(streamId))
                && tablesByQuery
                        .computeIfAbsent(
                                query.id(),
                                id -> Joins.tablesOf(query.registration().wholePlan()))
                        .contains(source.name().key());
    }
}
