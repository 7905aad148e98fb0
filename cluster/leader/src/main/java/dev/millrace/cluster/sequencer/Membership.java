package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Racks;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level8;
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
            if (previous.isLost()) {
                change(previous.with(standingOf(admit, previous), true));
            }
            return;
        }
        // The operator has already given up all that a member had if it is written off.
        if (previous != null
                && !view.isWrittenOff(previous)
                && view.follows(Level8.A_RESTART_ENDS_CONSENT)
                && view.lossAcceptedThrough() > 0) {
            changes.accept(new Change.ConsentEnded());
        }
        int id = previous == null ? view.members().size() : previous.id();
        Member.Standing standing = standingOf(admit, previous);
        change(new Member(
                id,
                admit.address(),
                Racks.of(admit.address(), admit.rack(), view),
                admit.startId(),
                origins.admit(previous),
                standing,
                true,
                admit.reservist()));
    }

    /** The log's first tick admits them before it begins its editions. */
    void groupFounders() {
        if (view.tickIndex() > 1) {
            return;
        }
        for (Member founder : List.copyOf(view.members())) {
            String rack = Racks.of(founder.address(), founder.rack(), view);
            if (!rack.equals(founder.rack())) {
                change(founder.inRack(rack));
            }
        }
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
        change(set.standing() == Member.Standing.LOST ? asLost(member) : member.with(set.standing(), member.up()));
        if (set.standing() == Member.Standing.LOST && view.follows(Level3.DECLARED_LOSSES_ARE_LOGGED)) {
            changes.accept(new Change.DeclaredLost(member.id(), view.tickIndex()));
        }
        return new Outcome.Done();
    }

    void notePresence(Decision.Presence presence) {
        Member member = view.member(presence.memberId());
        if (!member.isLost()) {
            change(member.with(member.standing(), presence.up()));
        }
    }

    void giveUpOn(int memberId) {
        change(asLost(view.member(memberId)));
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
        return switch (previous.standing()) {
            case DRAINING, LOST_WHILE_DRAINING -> Member.Standing.DRAINING;
            case ACTIVE, LOST, RESERVE -> Member.Standing.ACTIVE;
        };
    }

    /** An operator who has retired a node may wipe it at any time, so it must get no copies or vote just because it has booted. */
    private Member asLost(Member member) {
        boolean staysRetired = view.follows(Level8.RETIRED_NODES_STAY_RETIRED)
                && (member.standing() == Member.Standing.DRAINING
                        || member.standing() == Member.Standing.LOST_WHILE_DRAINING);
        return member.with(staysRetired ? Member.Standing.LOST_WHILE_DRAINING : Member.Standing.LOST, false);
    }

    private void change(Member member) {
        changes.accept(new Change.MemberChanged(member));
    }
}
