package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Racks;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Who should hold a batch. It is a function of the view alone, so every node finds the same answer unaided. */
public final class Placement {
    private Placement() {}

    /** The named holders that are active, made up to strength by the next members on the ring, in new racks if any. If they are all in one rack, another rack has one more. */
    static List<Member> holdersOf(TickBatch batch, ClusterView view) {
        List<Member> holders = new ArrayList<>(ClusterView.COPIES);
        for (int id : batch.holders()) {
            if (view.member(id).isActive()) {
                holders.add(view.member(id));
            }
        }
        int strength = view.topology().racks().areCrowded(holders)
                ? Math.max(ClusterView.COPIES, holders.size() + 1)
                : ClusterView.COPIES;
        addStandIns(holders, strength, batch, view, member -> isInNewRack(member, holders));
        addStandIns(holders, ClusterView.COPIES, batch, view, member -> !holders.contains(member));
        return holders;
    }

    public static boolean holds(int memberId, TickBatch batch, ClusterView view) {
        for (Member holder : holdersOf(batch, view)) {
            if (holder.id() == memberId) {
                return true;
            }
        }
        return false;
    }

    /** Where a copy should be: with the named holders, or with their stand-ins. */
    static List<Member> likelySourcesOf(TickBatch batch, ClusterView view) {
        Set<Member> sources = new LinkedHashSet<>();
        // A rerun may be asked of a node whose view has yet to show one of the holders.
        Arrays.stream(batch.holders())
                .filter(id -> id < view.members().size())
                .mapToObj(view::member)
                .forEach(sources::add);
        sources.addAll(holdersOf(batch, view));
        sources.removeIf(view::isWrittenOff);
        return List.copyOf(sources);
    }

    /** Any member may once have been a stand-in, and nothing records it. The ring's order puts the likelier ones first. */
    static List<Member> otherSourcesOf(TickBatch batch, ClusterView view, List<Member> asked) {
        List<Member> others = new ArrayList<>(view.members());
        Collections.rotate(others, -batch.holders()[0]);
        others.removeIf(member -> member.isReserve()
                || view.isWrittenOff(member)
                || asked.stream().anyMatch(other -> other.id() == member.id()));
        return others;
    }

    /**
     * Changes whenever a member may have gained duties for old batches. A newcomer that has a rack to itself leaves it alone in most cases: the
     * duties that move go to the newcomer, which audits everything anyway.
     */
    static int fingerprint(ClusterView view) {
        ByteWriter out = new ByteWriter();
        view.members().stream()
                .filter(member -> !member.isActive() && !member.isReserve())
                .forEach(member -> out.putInt(member.id()));
        List<Member> active = view.topology().active();
        out.putLong(Math.min(ClusterView.COPIES, Racks.count(active)));
        // A member may have started again in another rack, beside the other holders of some batch.
        active.stream()
                .filter(view.topology().racks()::isShared)
                .forEach(member -> out.putInt(member.id()).putText(member.rack()));
        // Other ticks now have the indexes of a lost end, which may have been audited.
        long lostEnds = view.losses().lostEnds();
        return (lostEnds == 0 ? out : out.putLong(lostEnds)).view().checksum();
    }

    static boolean isInNewRack(Member member, Collection<Member> others) {
        for (Member other : others) {
            if (other.rack().equals(member.rack())) {
                return false;
            }
        }
        return true;
    }

    private static void addStandIns(
            List<Member> holders, int strength, TickBatch batch, ClusterView view, Predicate<Member> suits) {
        for (int step = 0; holders.size() < strength && step < view.members().size(); step++) {
            Member member =
                    view.member((batch.holders()[0] + step) % view.members().size());
            if (member.isActive() && suits.test(member)) {
                holders.add(member);
            }
        }
    }
}
