package dev.millrace.sql.plan;

import dev.millrace.records.wire.Appended;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.List;

/**
 * A stored plan, with what level 9 keeps beside it. With none of that, its bytes are the plan's own.
 *
 * @param labels only an alarm has any
 * @param altered those of its tables that had gained a column when it was planned. From level 10, also those that its text names and its plan does not use
 */
public record NotedPlan(
        StoredPlan plan,
        @Appended List<AlarmLabel> labels,
        @Appended List<AlteredTable> altered) {
    private static final Codec<NotedPlan> CODEC = Codec.of(NotedPlan.class);

    /** The key of its name, and the version of its schema. */
    public record AlteredTable(String key, int version) {}

    public static NotedPlan decode(byte[] bytes) {
        return CODEC.decode(Bytes.of(bytes));
    }

    public byte[] encode() {
        return labels.isEmpty() && altered.isEmpty()
                ? plan.encode()
                : CODEC.encode(this).toArray();
    }

    /** With this plan alone in place of the stored one. */
    public NotedPlan withBare(QueryPlan other) {
        return new NotedPlan(StoredPlan.bare(other), labels, altered);
    }

    /** The version that it was planned on, of a table that it joins. */
    public int versionOf(String tableKey) {
        return altered.stream()
                .filter(table -> table.key().equals(tableKey))
                .mapToInt(AlteredTable::version)
                .findAny()
                .orElse(0);
    }
}
