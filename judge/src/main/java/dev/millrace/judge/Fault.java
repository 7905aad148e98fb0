package dev.millrace.judge;

import java.util.List;

/** Something that was done to the cluster. */
public record Fault(List<String> nodes, Reach reach, long from, long to) {
    public enum Reach {
        /** Only those nodes stood still. */
        NODE,

        /** The leader may have been among them, so the whole cluster may have. */
        LEADER,

        /** The whole cluster surely did, all through the span. */
        CLUSTER,

        /** The cluster's time may have differed from its clients', so no wait can be measured. */
        CLOCK,

        /** More disks were lost than the cluster survives, so it may have forgotten what came before. */
        LOG
    }

    Span span() {
        return new Span(from, to);
    }
}
