package dev.millrace.cluster.view;

import dev.millrace.records.Column;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Texts;
import java.util.List;

/**
 * About what a node spends on each definition. The sequencer refuses by these figures, so they are rules of replay, and can change
 * only with an edition.
 */
public final class Charges {
    /** On the node that runs a sink of many alarms, for each that it follows, with its part in a subscription. */
    public static final long FOLLOWED_ALARM_BYTES = 600;

    /** What the plans in one instalment of a long request come to at least, unless it is the last. */
    public static final long SMALLEST_INSTALMENT_BYTES = 300_000;

    /** A query has entries in the sequencer, a graph and a shard. This also covers the text and names of an ordinary one. */
    private static final long QUERY_BYTES = 2000;

    private static final long ORDINARY_TEXT_BYTES = 500;
    private static final long ORDINARY_NAMES_BYTES = 200;

    /** A plan is also held decoded and indexed. */
    private static final long PLAN_COPIES = 8;

    /** A node that takes over a snapshot has the old state beside the new for a moment. */
    private static final long TEXT_COPIES = 2;

    /** Names are in two views on a voter, and in ticks. */
    private static final long NAME_COPIES = 3;

    private static final long DROPPED_RATIO = 3;
    private static final long STREAM_BYTES = 600;
    private static final long COLUMN_BYTES = 120;

    private Charges() {}

    public static long ofPlan(byte[] encodedPlan) {
        return QUERY_BYTES + PLAN_COPIES * encodedPlan.length;
    }

    /** Apart from its text. */
    public static long ofLive(Name name, List<String> columnNames, byte[] encodedPlan) {
        long namesBytes = Texts.heapBytes(name.written());
        for (String column : columnNames) {
            namesBytes += Texts.heapBytes(column);
        }
        return ofPlan(encodedPlan) + NAME_COPIES * Math.max(0, namesBytes - ORDINARY_NAMES_BYTES);
    }

    /** Apart from its text. */
    public static long of(QueryInfo query) {
        long liveBytes =
                ofLive(query.name(), query.columnNames(), query.registration().encodedPlan());
        return query.isDropped() ? liveBytes / DROPPED_RATIO : liveBytes;
    }

    /** For a stream or a table, apart from its text. */
    public static long of(Schema schema) {
        long bytes = STREAM_BYTES;
        for (Column column : schema.columns()) {
            bytes += COLUMN_BYTES + NAME_COPIES * Texts.heapBytes(column.name().written());
        }
        // An ordinary derived stream is covered by the two queries that it joins.
        return schema.isDerived() ? Math.max(0, bytes - QUERY_BYTES) : bytes;
    }

    /** For what it defines, apart from its text. */
    public static long of(Change change) {
        if (change instanceof Change.QueryCreated created) {
            return of(created.query());
        } else if (change instanceof Change.RuleReplaced rule) {
            return ofPlan(rule.encodedPlan());
        } else if (change instanceof Change.StreamCreated created) {
            return of(created.stream().schema());
        }
        return change instanceof Change.StreamAltered altered ? of(altered.schema()) : 0;
    }

    /** Only voters keep it, but any node may become one. */
    public static long ofText(String text) {
        return TEXT_COPIES * Math.max(0, Texts.heapBytes(text) - ORDINARY_TEXT_BYTES);
    }
}
