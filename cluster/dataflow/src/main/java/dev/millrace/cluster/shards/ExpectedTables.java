package dev.millrace.cluster.shards;

import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.TableInfo;
import dev.millrace.engine.FollowedTable;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.table.Table;
import dev.millrace.sql.plan.KeyCondition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tables that give a shard's alarms their keys, or can shut keys out. The shard reads no tick until this node has them through it. */
final class ExpectedTables {
    /** A table that the catalog has forgotten. The shard is then behind the log's cut, and waits for a checkpoint. */
    private static final int FORGOTTEN = -1;

    private static final class Followed {
        final String name;
        final Set<Long> alarmIds = new TreeSet<>();

        /** The value that all of them have been given. */
        @Nullable
        Table given;

        Followed(String name) {
            this.name = name;
        }
    }

    private final ShardId shard;
    private final ClusterView view;
    private final TableHost tables;
    private final Map<Integer, Followed> byTableId = new TreeMap<>();

    ExpectedTables(ShardId shard, ClusterView view, TableHost tables) {
        this.shard = shard;
        this.view = view;
        this.tables = tables;
    }

    /** For a query that is live at this tick. It may be added again. */
    void add(RegisteredQuery query, long tickIndex) {
        for (String name : query.isAlarm() ? KeyCondition.tablesFollowedBy(query.wholePlan()) : List.<String>of()) {
            Followed followed = byTableId.computeIfAbsent(idOf(name, tickIndex), id -> new Followed(name));
            followed.alarmIds.add(query.id());
            followed.given = null;
        }
    }

    void remove(long queryId) {
        byTableId.values().removeIf(followed -> followed.alarmIds.remove(queryId) && followed.alarmIds.isEmpty());
    }

    /** Whether every table has its changes from this time through this tick, but for those whose alarms had all left by that time. */
    boolean areReady(long time, long tickIndex) {
        return byTableId.isEmpty()
                || byTableId.entrySet().stream()
                        .allMatch(each -> tables.asOf(each.getKey(), tickIndex, time) != null
                                || each.getValue().alarmIds.stream().allMatch(id -> hasLeftBy(id, time)));
    }

    private boolean hasLeftBy(long alarmId, long time) {
        Fork next = view.shardMap().departure(shard, alarmId);
        return next != null && next.edge() <= time;
    }

    /** Gives the tables that have changed, once they are ready. */
    @SuppressWarnings("ReferenceEquality") // A table is a value, and each change makes another.
    void supply(long time, long tickIndex, Consumer<FollowedTable> windows) {
        byTableId.forEach((id, followed) -> {
            Table table = tables.asOf(id, tickIndex, time);
            if (table != null && table != followed.given) {
                followed.given = table;
                windows.accept(new FollowedTable(followed.name, table, List.copyOf(followed.alarmIds)));
            }
        });
    }

    private int idOf(String name, long tickIndex) {
        return view.catalog().tables().stream()
                .filter(table -> table.createdByTick() <= tickIndex
                        && view.catalog().stream(table.id()).name().key().equals(name))
                .mapToInt(TableInfo::id)
                .max()
                .orElse(FORGOTTEN);
    }
}
