package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import dev.millrace.records.OnTime;
import dev.millrace.records.Priority;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

public record StreamInfo(int id, Name name, Schema schema, long createdAt, long retentionMs, Priority priority) {
    public StreamInfo(int id, Name name, Schema schema, long createdAt, long retentionMs) {
        this(id, name, schema, createdAt, retentionMs, Priority.NORMAL);
    }

    public StreamInfo withSchema(Schema newSchema) {
        return new StreamInfo(id, name, newSchema, createdAt, retentionMs, priority);
    }

    public StreamInfo withRetention(long ms) {
        return new StreamInfo(id, name, schema, createdAt, ms, priority);
    }

    /** For a stream that has a watermark. */
    public OnTime onTimeIn(ClusterView view) {
        Watermark rule = Objects.requireNonNull(schema.watermark());
        return new OnTime(WindowClock.of(id, rule).endAt(view.time(), view), view.time() + rule.maxAheadMs());
    }

    /** A stream that this node has yet to hear of counts as normal. */
    public static Priority priorityOf(@Nullable StreamInfo stream) {
        return stream == null ? Priority.NORMAL : stream.priority;
    }
}
