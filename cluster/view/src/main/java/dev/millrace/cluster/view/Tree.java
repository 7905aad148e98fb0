package dev.millrace.cluster.view;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The way that ticks go down and submissions come up. Members form blocks by id: of 16, of 256, and so on. A block's
 * first fit member is its relay, and the leader serves the first block of each size itself, and the voters.
 *
 * <p>Ids never change, so losing a relay moves only the children in its own block.
 */
public final class Tree {
    public static final int FAN_OUT = 16;

    /** Past them, the trouble is probably further up. */
    private static final int STAND_INS = 2;

    private final ClusterView view;
    private final LayoutCache<List<Member>> relays;

    Tree(ClusterView view) {
        this.view = view;
        relays = new LayoutCache<>(
                view,
                () -> view.topology().active().stream()
                        .filter(member -> member.id() >= FAN_OUT && isFit(member))
                        .filter(member -> fitBefore(member, FAN_OUT) == null)
                        .toList());
    }

    /** In order of id. */
    public List<Member> relays() {
        return relays.get();
    }

    /** Null if it follows the leader. */
    public @Nullable Member parentOf(Member member) {
        if (view.voters().contains(member.address())) {
            return null;
        }
        Member parent = null;
        for (int span = FAN_OUT; parent == null && span <= member.id(); span *= FAN_OUT) {
            parent = fitBefore(member, span);
        }
        return parent;
    }

    /**
     * Its parent and then the stand-ins, all to be tried before the leader. The stand-ins are relays, so that they have the ticks already, and
     * are in other racks than the parent, so that they have not failed with it. A relay has none, so no member is ever found above itself.
     */
    public List<Member> relaysFor(Member member) {
        Member parent = parentOf(member);
        if (parent == null) {
            return List.of();
        }
        List<Member> others = new ArrayList<>(view.topology().isRelay(member) ? List.of() : relays());
        others.removeIf(relay -> relay.id() == parent.id());
        Collections.rotate(others, member.id());
        others.sort(Comparator.comparing(relay -> relay.rack().equals(parent.rack())));
        return Stream.concat(Stream.of(parent), others.stream().limit(STAND_INS))
                .toList();
    }

    /** The first fit member of its block. One that is fit itself looks only at lower ids. */
    private @Nullable Member fitBefore(Member member, int span) {
        int first = member.id() - member.id() % span;
        int end = isFit(member)
                ? member.id()
                : Math.min(first + span, view.members().size());
        for (int id = first; id < end; id++) {
            if (isFit(view.member(id))) {
                return view.member(id);
            }
        }
        return null;
    }

    private boolean isFit(Member member) {
        return member.isAvailable()
                && !view.isDegraded(member)
                && !view.voters().contains(member.address());
    }
}
