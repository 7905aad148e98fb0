package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** The leader's watch for the delays that no entry node can report: ticks that stopped, and nodes that fell silent. */
final class Stalls {
    private final ClusterView view;
    private final Reports reports;

    /** The members that have been silent for too long to wait for. Never iterated. */
    private final Set<Integer> givenUp = new HashSet<>();

    Stalls(ClusterView view, Reports reports) {
        this.view = view;
        this.reports = reports;
    }

    /** For each proposal. The previous tick's time is 0 if there was none. */
    void review(long previousTime, long time, Consumer<Decision> decide) {
        boolean heldUp = previousTime > 0 && time - previousTime > Ticks.HELD_UP_MS;
        boolean pastBound = false;
        for (Member member : view.members()) {
            if (member.isReserve()) {
                continue;
            }
            long silenceMs = reports.silenceMs(member.address());
            if (silenceMs > HoldRule.BOUND_MS + Ticks.HELD_UP_MS) {
                // Its windows are marked once, as the wait ends. Clients have had time to go elsewhere.
                pastBound |= givenUp.add(member.id()) && member.standing() != Member.Standing.LOST;
            } else if (silenceMs > view.roles().reportPeriodMs() + Ticks.HELD_UP_MS) {
                heldUp |= !givenUp.contains(member.id()) && member.standing() != Member.Standing.LOST;
            } else if (reports.of(member) != null) {
                // Rows that waited for it all this time are about to land.
                pastBound |= givenUp.remove(member.id());
            }
        }
        if (heldUp || pastBound) {
            decide.accept(new Decision.AllHeldUp(pastBound));
        }
    }
}
