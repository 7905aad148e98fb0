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
import java.util.function.Predicate;

/** Decides which nodes are voters. */
final class VoterChoice {
    private final String leader;
    private final ClusterView view;
    private final Reports reports;
    private final Predicate<Member> isLastinglySlow;

    VoterChoice(String leader, ClusterView view, Reports reports, Predicate<Member> isLastinglySlow) {
        this.leader = leader;
        this.view = view;
        this.reports = reports;
        this.isLastinglySlow = isLastinglySlow;
    }

    boolean isSettled() {
        return Set.copyOf(wantedVoters(view.voters())).equals(Set.copyOf(view.voters()));
    }

    /** In a small cluster its successor would have as much to do already. */
    private boolean shouldMakeWay(Member member) {
        return view.topology().isSpacious() && !member.address().equals(leader) && isLastinglySlow.test(member);
    }

    List<String> wantedVoters(List<String> voters) {
        Comparator<Member> ownersLast =
                Comparator.comparing(this::shouldMakeWay).thenComparing(view.topology()::isOwner);
        // It keeps its vote wherever another can go in its place. Only LeadChoice moves the lead for slowness.
        Comparator<Member> leaderFirst = Comparator.<Member, Boolean>comparing(
                        member -> !member.address().equals(leader))
                .thenComparing(ownersLast);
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
            next.remove(Candidates.worst(next, reports, leaderFirst));
        }
        Member leaving = next.size() == count && count > 0 ? Candidates.worst(next, reports, leaderFirst) : null;
        next.remove(leaving);
        if (leaving != null && !Candidates.needsMending(leaving, next, reports) && !shouldMakeWay(leaving)) {
            next.add(leaving);
            return next.stream().map(Member::address).toList();
        }
        Comparator<Member> quickest =
                Comparator.comparing(reports::isCold).thenComparing(ownersLast).thenComparing(reports.quickestFirst());
        Member added = Candidates.best(view, next, members, quickest);
        if (leaving != null) {
            boolean isQuicker = added != null && shouldMakeWay(leaving) && !view.isDegraded(added);
            next.add(added != null && Candidates.isBetter(added, leaving, next, reports, isQuicker) ? added : leaving);
        }
        for (; added != null && next.size() < count; added = Candidates.best(view, next, next, quickest)) {
            next.add(added);
        }
        return next.isEmpty() ? voters : next.stream().map(Member::address).toList();
    }
}
