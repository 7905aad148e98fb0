package dev.millrace.cluster.view;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The way that ticks go down and submissions come up. Members form blocks by id: of 16, of 256, and so on. A block's
 * first fit member is its relay, and the leader serves the first block of each size itself, and the voters.
 *
 * <p>Ids never change, so losing a relay moves only the children in its own block.
 */
public final class Tree {
    public static final int FAN_OUT = 16;

    /** A relay and the one that would succeed it. Past them, a whole rack has probably gone. */
    private static final int TRIED_IN_A_BLOCK = 2;

    private final ClusterView view;
    private final LayoutCache<List<Member>> relays;

    Tree(ClusterView view) {
        this.view = view;
        relays = new LayoutCache<>(
                view,
                () -> view.topology().active().stream()
                        .filter(member -> member.id() >= FAN_OUT && isFit(member))
                        .filter(member -> fitBefore(member, FAN_OUT).isEmpty())
                        .toList());
    }

    /** In order of id. */
    public List<Member> relays() {
        return relays.get();
    }

    /** Null if it follows the leader. */
    public @Nullable Member parentOf(Member member) {
        List<Member> relaysAbove = relaysFor(member);
        return relaysAbove.isEmpty() ? null : relaysAbove.get(0);
    }

    /** Its parent and then the stand-ins, all to be tried before the leader. No member is ever found above itself. */
    public List<Member> relaysFor(Member member) {

        if (view.voters().contains(member.address())) {
            return List.of();
        }

        Set<Member> above = new LinkedHashSet<>();
        for (int span = FAN_OUT; span <= member.id(); span *= FAN_OUT) {
            above.addAll(fitBefore(member, span));
        }
        return List.copyOf(above);
    }

    /** The first fit members of its block. One that is fit itself looks only at lower ids. */
    private List<Member> fitBefore(Member member, int span) {
        int first = member.id() - member.id() % span;
        int end = isFit(member)
                ? member.id()
                : Math.min(first + span, view.members().size());
        List<Member> found = new ArrayList<>();
        for (int id = first; id < end && found.size() < TRIED_IN_A_BLOCK; id++) {
            if (isFit(view.member(id))) {
                found.add(view.member(id));
            }
        }
        return found;
    }

    private boolean isFit(Member member) {
        return member.isAvailable()
                && !view.isDegraded(member)
                && !view.voters().contains(member.address());
    }
}
