package dev.millrace.sql.plan;

import dev.millrace.records.wire.Appended;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.List;

/** A stored plan and its alarm's labels, from level 9. Without labels its bytes are the plan's own. */
public record LabelledPlan(StoredPlan plan, @Appended List<AlarmLabel> labels) {
    private static final Codec<LabelledPlan> CODEC = Codec.of(LabelledPlan.class);

    public static LabelledPlan decode(byte[] bytes) {
        return CODEC.decode(Bytes.of(bytes));
    }

    public byte[] encode() {
        return labels.isEmpty() ? plan.encode() : CODEC.encode(this).toArray();
    }

    /** With only what a replacement can change. */
    public LabelledPlan bare() {
        return new LabelledPlan(StoredPlan.bare(plan.plan()), labels);
    }
}
