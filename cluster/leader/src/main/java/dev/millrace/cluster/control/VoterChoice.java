package dev.millrace.cluster.control;

import dev.millrace.cluster.placement.Candidates;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Redundancy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Decides which nodes are voters. */
final class VoterChoice {
    private final ClusterView view;
    private final Reports reports;

    VoterChoice(ClusterView view, Reports reports) {
        this.view = view;
        this.reports = reports;
    }

    boolean isSettled() {
        return Set.copyOf(wantedVoters(view.voters())).equals(Set.copyOf(view.voters()));
    }

    List<String> wantedVoters(List<String> voters) {
        Comparator<Member> ownersLast = Comparator.comparing(view.topology()::isOwner);
        List<Member> members =
                voters.stream().map(view::member).filter(Objects::nonNull).toList();
        // A founder that has yet to join keeps its place for as long as a dead voter would.
        List<String> awaited = voters.stream()
                .filter(voter -> view.member(voter) == null)
                .filter(voter -> reports.silenceMs(voter) <= Candidates.REPLACE_AFTER_MS
                        || Candidates.best(view, members, members, ownersLast) == null)
                .toList();
        if (!awaited.isEmpty()) {
            return voters;
        }
        int count = Redundancy.voters(view);

        List<Member> next = new ArrayList<>(members);
        while (next.size() > count) {
            next.remove(Candidates.worst(next, reports, ownersLast));
        }
        Member leaving = next.size() == count && count > 0 ? Candidates.worst(next, reports, ownersLast) : null;
        next.remove(leaving);
        Member added = Candidates.best(view, next, members, ownersLast);
        if (leaving != null) {
            next.add(added != null && Candidates.isBetter(added, leaving, next, reports, false) ? added : leaving);
        }
        for (; added != null && next.size() < count; added = Candidates.best(view, next, next, ownersLast)) {
            next.add(added);
        }
        return next.isEmpty() ? voters : next.stream().map(Member::address).toList();
    }
}
