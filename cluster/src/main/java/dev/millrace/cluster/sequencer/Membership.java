package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.ErrorCode;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rules by which a member joins, goes up or down, and changes its standing. The members themselves are in the view. */
final class Membership {
    private final ClusterView view;
    private final Origins origins;
    private final Consumer<Change> changes;

    Membership(ClusterView view, Origins origins, Consumer<Change> changes) {
        this.view = view;
        this.origins = origins;
        this.changes = changes;
    }

    void admit(Decision.Admit admit) {
        Member previous = view.member(admit.address());
        if (previous != null && previous.startId() == admit.startId()) {
            if (previous.standing() == Member.Standing.LOST) {
                change(previous.with(Member.Standing.ACTIVE, true));
            }
            return;
        }
        int id = previous == null ? view.members().size() : previous.id();
        Member.Standing standing = standingOf(admit, previous);
        change(new Member(
                id,
                admit.address(),
                admit.rack(),
                admit.startId(),
                origins.admit(previous),
                standing,
                true,
                admit.reservist()));
    }

    Outcome drain(Submission.Drain drain) {
        Member member = view.member(drain.address());
        String obstacle = member == null ? null : Redundancy.obstacleToDraining(member, view);
        return obstacle != null
                ? new Outcome.Refused(ErrorCode.BAD_REQUEST, obstacle)
                : setStanding(new Submission.SetStanding(drain.caller(), drain.address(), Member.Standing.DRAINING));
    }

    Outcome setStanding(Submission.SetStanding set) {
        Member member = view.member(set.address());
        if (member == null) {
            return new Outcome.Refused(ErrorCode.UNKNOWN_NODE, "no such node: " + set.address());
        }
        if (set.standing() != Member.Standing.ACTIVE && view.topology().active().equals(List.of(member))) {
            return new Outcome.Refused(ErrorCode.BAD_REQUEST, set.address() + " is the only active node");
        }
        change(member.with(set.standing(), member.up() && set.standing() != Member.Standing.LOST));
        if (set.standing() == Member.Standing.LOST && view.follows(Edition.THIRD)) {
            changes.accept(new Change.DeclaredLost(member.id(), view.tickIndex()));
        }
        return new Outcome.Done();
    }

    void notePresence(Decision.Presence presence) {
        Member member = view.member(presence.memberId());
        if (member.standing() != Member.Standing.LOST) {
            change(member.with(member.standing(), presence.up()));
        }
    }

    void giveUpOn(int memberId) {
        change(view.member(memberId).with(Member.Standing.LOST, false));
    }

    void callUp(int memberId) {
        Member member = view.member(memberId);
        if (member.isReserve()) {
            change(member.with(Member.Standing.ACTIVE, member.up()));
        }
    }

    private static Member.Standing standingOf(Decision.Admit admit, @Nullable Member previous) {
        if (previous == null || previous.isReserve()) {
            return admit.reservist() ? Member.Standing.RESERVE : Member.Standing.ACTIVE;
        }
        return previous.standing() == Member.Standing.LOST ? Member.Standing.ACTIVE : previous.standing();
    }

    private void change(Member member) {
        changes.accept(new Change.MemberChanged(member));
    }
}
