package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Picks the node to get ticks from: the natural one, or while that is silent, the next that answers. */
final class ParentChoice {
    /** Longer than the leader takes to mark a dead node down, so that nobody goes back to one. */
    private static final long DETOUR_MS = 5000;

    private final String self;
    private final List<String> seeds;
    private final Root root;
    private final ClusterView view;
    private final Clock clock;
    private List<String> candidates = List.of();
    private @Nullable String candidatesLeader;
    private List<String> candidatesRemembered = List.of();
    private long candidatesVersion = -1;

    private int detours;
    private boolean retryingNatural;
    private long detourEndsAtMs;

    ParentChoice(String self, List<String> seeds, Root root, ClusterView view, Clock clock) {
        this.self = self;
        this.seeds = seeds;
        this.root = root;
        this.view = view;
        this.clock = clock;
    }

    /** This node itself if it leads or is alone. */
    String parent(@Nullable String leader) {
        if (self.equals(leader)) {
            return self;
        }
        // After a restart the view is old or empty, and every node that it or the seeds name may be a former voter that
        // is as lost as this one.
        List<String> remembered = leader == null || view.voters().isEmpty() ? root.rememberedVoters() : List.of();
        if (!remembered.equals(candidatesRemembered)
                || candidatesVersion != view.layoutVersion()
                || !Objects.equals(leader, candidatesLeader)) {
            List<String> previous = candidates;
            candidatesRemembered = remembered;
            candidates = candidates(leader);
            candidatesVersion = view.layoutVersion();
            candidatesLeader = leader;
            if (previous.isEmpty() || !previous.get(0).equals(candidates.get(0))) {
                endDetour();
            }
        }
        if (detours > 0 && clock.steadyMs() >= detourEndsAtMs) {
            endDetour();
        }
        return candidates.get(retryingNatural ? 0 : detours % candidates.size());
    }

    /** A former parent goes on pushing for a while. If it is first with a tick, its silence was no fault of its own. */
    boolean onNewsFrom(String address) {
        boolean isBack = detours > 0 && !candidates.isEmpty() && address.equals(candidates.get(0));
        if (isBack) {
            endDetour();
        }
        return isBack;
    }

    /** The first candidate other than this one, or itself if there is none. */
    String besides(String parent) {
        return candidates.stream()
                .filter(each -> !each.equals(parent))
                .findFirst()
                .orElse(parent);
    }

    void endDetour() {
        detours = 0;
        retryingNatural = false;
    }

    /**
     * When a stand-in that had been serving falls silent, the natural parent is asked once before the next stand-in.
     * Nodes on detours can follow each other in a ring, which works only while a former parent still pushes to one of
     * them. They then starve together, and further down the list would mostly find each other.
     */
    void giveUpOnParent(boolean hadServed) {
        if (retryingNatural) {
            retryingNatural = false;
            detours = hadServed ? 1 : detours;
        } else {
            retryingNatural = hadServed && detours > 0;
            detours++;
        }
        detourEndsAtMs = clock.steadyMs() + DETOUR_MS;
    }

    private List<String> candidates(@Nullable String leader) {
        Set<String> ordered = new LinkedHashSet<>();
        Member member = view.member(self);
        if (member != null) {
            view.topology().tree().relaysFor(member).forEach(relay -> ordered.add(relay.address()));
        }
        if (leader != null) {
            ordered.add(leader);
        }
        ordered.addAll(rotated(view.voters()));
        ordered.addAll(rotated(seeds));
        ordered.addAll(rotated(candidatesRemembered));
        ordered.remove(self);
        return ordered.isEmpty() ? List.of(self) : List.copyOf(ordered);
    }

    /** Nodes start at different places in a shared list, so that they do not all ask the same one. */
    private List<String> rotated(List<String> addresses) {
        List<String> copy = new ArrayList<>(addresses);
        Collections.rotate(copy, self.hashCode());
        return copy;
    }
}
