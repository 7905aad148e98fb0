package dev.millrace.cluster.reserve;

import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.TickLink;

/** A working node's side of the reserves' check-ins: it passes their reports up, and briefs them. */
public final class Sponsor {
    /** A node that is cut off says nothing, so that its reserves go elsewhere. */
    private static final long FRESH_WITHIN_MS = 1000;

    record CheckIn(NodeReport report) {}

    private Sponsor() {}

    public static void serve(Messenger messenger, TickLink ticks) {
        messenger.answer(CheckIn.class, Briefing.class, (from, checkIn, reply) -> {
            if (ticks.self() != null && ticks.silenceMs() < FRESH_WITHIN_MS) {
                ticks.passUp(checkIn.report());
                reply.accept(Briefing.of(from, ticks.view(), ticks.leader()));
            }
        });
    }
}
