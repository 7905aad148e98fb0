package dev.millrace.cluster.routing;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Duties;
import dev.millrace.cluster.view.Member;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends each fold to the member of the {@link Crew} with the lowest expected delay, and calls on the next node when all
 * members are backed up. Requests, and the folds of a cluster with no crew, go by {@link ExpectedDelayRouter}.
 */
final class CrewRouter implements Router {
    /** About how long a member is away finishing a partial. A shorter wait is no reason to start another one. */
    private static final double BACKED_UP_MS = 80;

    /** Spares the hop's messages. */
    private static final double WORTH_A_HOP_MS = 4;

    private static final double WORTH_LEAVING_HOME_MS = 15;

    private final Router anywhere = new ExpectedDelayRouter(0);
    private final Crew crew;
    private final ClusterView view;
    private final String self;

    CrewRouter(Context node) {
        crew = node.crew();
        crew.enlist();
        view = node.ticks().view();
        self = node.environment().address();
    }

    @Override
    public Choice choose(Job job, List<Neighbour> neighbours) {
        List<Member> candidates = crew.candidates(job.acceptedAt());
        int size = crew.size();
        if (job.step() == Step.INGEST) {
            return anywhere.choose(
                    job, outside(candidates.subList(0, Math.min(size, candidates.size() / 2)), neighbours));
        }
        Choice best = null;
        double bestMs = Double.POSITIVE_INFINITY;
        int members = 0;
        int home = homeAmong(size);
        for (Member candidate : candidates) {
            Neighbour neighbour = find(candidate, neighbours);
            if (neighbour == null && !candidate.address().equals(self)) {
                continue;
            }
            double delayMs = neighbour == null ? job.ownDelayMs() - WORTH_A_HOP_MS : neighbour.delayMs(job);
            delayMs -= members == home ? WORTH_LEAVING_HOME_MS : 0;
            if (delayMs < bestMs) {
                best = neighbour == null ? Choice.HERE : new Choice.SendTo(neighbour);
                bestMs = delayMs;
            }
            if (++members >= size && bestMs < BACKED_UP_MS) {
                return Objects.requireNonNull(best);
            }
        }
        if (best == null || candidates.size() == Duties.MOST_FOLDERS) {
            return anywhere.choose(job, neighbours);
        }
        // Only fronts are left. Folding there would make every window late, where waiting soon refuses the excess.
        return bestMs < BACKED_UP_MS ? best : Choice.LATER;
    }

    @Override
    public List<Member> favourites() {
        return view.roles().duties().folders();
    }

    /** In a large cluster each node has one job out at a time, so its own sends cannot keep it from the others' choice. */
    private int homeAmong(int size) {
        Member member = view.member(self);
        return member != null && view.roles().isLarge() ? member.id() % size : -1;
    }

    /** Taking a request into the log leaves no partial, so any node will do, and the crew is better left to fold. */
    private static List<Neighbour> outside(List<Member> members, List<Neighbour> neighbours) {
        return neighbours.stream()
                .filter(neighbour -> members.stream().noneMatch(member -> member.id() == neighbour.memberId()))
                .toList();
    }

    private static @Nullable Neighbour find(Member member, List<Neighbour> neighbours) {
        for (Neighbour neighbour : neighbours) {
            if (neighbour.memberId() == member.id()) {
                return neighbour;
            }
        }
        return null;
    }
}
