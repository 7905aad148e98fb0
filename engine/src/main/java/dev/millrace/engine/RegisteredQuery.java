package dev.millrace.engine;

import dev.millrace.engine.table.Joins;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Doubt;
import dev.millrace.sql.plan.NotedPlan;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.StoredPlan;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A query as the log registered it. Every node holds all of them, so the plan stays encoded.
 *
 * @param id never reused, and rising in order of registration
 * @param schemaVersion the version of the stream's schema that the plan reads, whatever columns are added later
 * @param partition which of its lane's shards has its windows
 * @param startsAt it sees the records accepted at or after this instant, which may be inside an epoch
 * @param takesOver the query is moving here from another shard, which gives the windows that began before {@code startsAt}
 * @param completeFrom a window that starts before this is partial. It differs from {@code startsAt} only in measured time
 */
public record RegisteredQuery(
        long id,
        int streamId,
        int schemaVersion,
        Lane lane,
        int partition,
        long startsAt,
        byte[] encodedPlan,
        boolean takesOver,
        long completeFrom) {
    private static final List<Class<?>> CASES = List.of(QueryPlan.class.getPermittedSubclasses());

    /** A query on {@code accepted_at}. */
    public RegisteredQuery(
            long id,
            int streamId,
            int schemaVersion,
            Lane lane,
            int partition,
            long startsAt,
            byte[] encodedPlan,
            boolean takesOver) {
        this(id, streamId, schemaVersion, lane, partition, startsAt, encodedPlan, takesOver, startsAt);
    }

    /** A query where it is created, on a stream as it was created. */
    public RegisteredQuery(long id, int streamId, Lane lane, int partition, long startsAt, byte[] encodedPlan) {
        this(id, streamId, 0, lane, partition, startsAt, encodedPlan, false);
    }

    public RegisteredQuery withId(long other) {
        return new RegisteredQuery(
                other, streamId, schemaVersion, lane, partition, startsAt, encodedPlan, takesOver, completeFrom);
    }

    public RegisteredQuery inPartition(int other) {
        return new RegisteredQuery(
                id, streamId, schemaVersion, lane, other, startsAt, encodedPlan, takesOver, completeFrom);
    }

    public RegisteredQuery completeFrom(long start) {
        return new RegisteredQuery(
                id, streamId, schemaVersion, lane, partition, startsAt, encodedPlan, takesOver, start);
    }

    public RegisteredQuery withPlan(byte[] other) {
        return new RegisteredQuery(
                id, streamId, schemaVersion, lane, partition, startsAt, other, takesOver, completeFrom);
    }

    /** Whether the two plans' columns mean the same. */
    public boolean readsSameRowsAs(RegisteredQuery other) {
        return streamId == other.streamId && schemaVersion == other.schemaVersion;
    }

    /** What is matched, folded and windowed: for an alarm, its source. */
    public QueryPlan plan() {
        return wholePlan().source();
    }

    public boolean isAlarm() {
        return is(QueryPlan.Alarm.class);
    }

    /** Whether it is an alarm on records whose timers follow {@code accepted_at}, so that a stall can make them run out. */
    public boolean timesArrivals() {
        return isAlarm()
                && wholePlan() instanceof QueryPlan.Alarm alarm
                && timesRecords(alarm)
                && alarm.rule().measured() == null;
    }

    /** Whether it has timers, which records stop. */
    public static boolean timesRecords(QueryPlan.Alarm alarm) {
        return !(alarm.source() instanceof QueryPlan.Windowed)
                && (!(alarm.rule() instanceof AlarmRule.OnCondition rule)
                        || rule.raise().holdMs() > 0
                        || rule.clear().holdMs() > 0);
    }

    /** Whether its windows are its results, and no alarm, sequence or pattern reads them. */
    public boolean isPlainWindow() {
        return is(QueryPlan.Windowed.class);
    }

    public boolean findsPatterns() {
        return is(QueryPlan.Matches.class);
    }

    public boolean findsSessions() {
        return is(QueryPlan.Sequence.class)
                && ((QueryPlan.Sequence) wholePlan()).addition() instanceof QueryPlan.Sequence.Sessions;
    }

    /** Cheap for the commonest plans. */
    public Doubt doubt() {
        return is(QueryPlan.Windowed.class) || is(QueryPlan.Alert.class)
                ? Doubt.IN_PLACE
                : wholePlan().doubt();
    }

    public boolean keepsLatestRows() {
        return is(QueryPlan.Latest.class);
    }

    /** Whether its state rests on every record since it began, so that no understudy could rebuild it. */
    public boolean keepsKeys() {
        return isAlarm() || keepsLatestRows() || findsPatterns();
    }

    /** Cheap, since an encoded plan begins with the position of its case. */
    private boolean is(Class<? extends QueryPlan> kind) {
        return CASES.get(encodedPlan[0]) == kind;
    }

    public QueryPlan wholePlan() {
        return storedPlan().plan();
    }

    /** For the key of each table that its text joins, the version of the schema that it was planned on. */
    public Map<String, Integer> tableVersions() {
        NotedPlan noted = NotedPlan.decode(encodedPlan);
        Map<String, Integer> versions = new TreeMap<>();
        Joins.tablesOf(noted.plan().plan()).forEach(table -> versions.put(table, noted.versionOf(table)));
        noted.altered().forEach(table -> versions.put(table.key(), table.version()));
        return versions;
    }

    public StoredPlan storedPlan() {
        return StoredPlan.decode(encodedPlan);
    }
}
