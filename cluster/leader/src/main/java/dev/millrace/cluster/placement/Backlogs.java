package dev.millrace.cluster.placement;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;

/** Finds the nodes whose expected delay has been far longer than most nodes'. Load that is spread evenly makes none stand out. */
final class Backlogs {
    /** A move costs a copy of the state, so it is made only for a wait that results would notice. */
    private static final long LONGER_BY_MS = 100;

    /** Routing answers a backlog first, by sending requests elsewhere. */
    private static final long LASTING_MS = 4000;

    /** The backlog goes when the shards do, and would come back with them. */
    private static final long REMEMBERED_MS = 60_000;

    /** A longer gap between two reviews says nothing about the time in it. */
    private static final long LONGEST_STEP_MS = 300;

    private final ClusterView view;
    private final Evidence evidence;
    private final Int2LongOpenHashMap backloggedForMs = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap rememberedUntil = new Int2LongOpenHashMap();
    private long reviewedAt;

    Backlogs(ClusterView view, Evidence evidence) {
        this.view = view;
        this.evidence = evidence;
    }

    void review() {
        long stepMs = Math.min(LONGEST_STEP_MS, view.time() - reviewedAt);
        reviewedAt = view.time();
        List<Member> members = view.topology().active().stream()
                .filter(member -> !evidence.isCold(member))
                .toList();
        long[] sorted =
                members.stream().mapToLong(evidence::expectedDelayMs).sorted().toArray();
        for (Member member : members) {
            if (evidence.expectedDelayMs(member) <= 3 * sorted[sorted.length / 2] + LONGER_BY_MS) {
                backloggedForMs.remove(member.id());
            } else if (backloggedForMs.addTo(member.id(), stepMs) >= LASTING_MS) {
                rememberedUntil.put(member.id(), view.time() + REMEMBERED_MS);
            }
        }
    }

    boolean includes(Member member) {
        return view.time() < rememberedUntil.get(member.id());
    }
}
