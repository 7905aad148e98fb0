package dev.millrace.cluster.view;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.table.Joins;
import dev.millrace.records.Name;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the cluster knows of a table besides its stream of changes, whose id it has.
 *
 * @param joinedBy the streams that any query has ever joined to it, whose batches therefore wait for its changes. For a {@linkplain Staging staged}
 *     one, the table that has taken its rows
 * @param droppedAt a dropped table stays until the log is cut past this, since earlier batches may be folded again
 * @param givenUp it was dropped, and then a loss was accepted. It reads as empty, since nobody may have its rows.
 */
public record TableInfo(int id, long createdByTick, List<Integer> joinedBy, long droppedAt, boolean givenUp) {
    public static TableInfo created(int id, long tickIndex) {
        return new TableInfo(id, tickIndex, List.of(), Long.MAX_VALUE, false);
    }

    public TableInfo alsoJoinedBy(int streamId) {
        return new TableInfo(
                id,
                createdByTick,
                Stream.concat(joinedBy.stream(), Stream.of(streamId)).toList(),
                droppedAt,
                givenUp);
    }

    /** The name is this table's. */
    public boolean isJoinedBy(RegisteredQuery query, Name name) {
        return joinedBy.contains(query.streamId())
                && Joins.tablesOf(query.wholePlan()).contains(name.key());
    }

    TableInfo givenUpIfDropped() {
        return new TableInfo(id, createdByTick, joinedBy, droppedAt, droppedAt != Long.MAX_VALUE);
    }

    public TableInfo endingAt(long time) {
        return new TableInfo(id, createdByTick, joinedBy, time, givenUp);
    }
}
