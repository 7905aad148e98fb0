package dev.millrace.cluster.routing;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The few nodes that this one may route to. Their number stays the same however large the cluster grows. */
final class Neighbourhood {
    private static final long PROBE_ROUND_GAP_MS = 250;
    private static final int PROBES_PER_ROUND = 4;
    private static final long PROBE_AFTER_MS = 2000;
    private static final long PROBE_TIMEOUT_MS = 1000;

    /** Keeps a link warm, and has the far end build its graph before a storm needs it. */
    record LoadProbe() {}

    private final Clock clock;
    private final Messenger messenger;
    private final ClusterView view;
    private final int mostNeighbours;
    private final Supplier<List<Member>> favourites;
    private final long salt;
    private List<Neighbour> neighbours = List.of();
    private long layoutVersion = -1;
    private long probeAtMs = Long.MIN_VALUE;
    private int nextToProbe;

    Neighbourhood(
            Environment environment,
            Messenger messenger,
            ClusterView view,
            int mostNeighbours,
            Supplier<List<Member>> favourites) {
        this.favourites = favourites;
        this.mostNeighbours = mostNeighbours;
        this.messenger = messenger;
        this.view = view;
        clock = environment.clock();
        salt = environment.random().nextLong();
    }

    /** Those that are up and have answered lately. */
    List<Neighbour> usable() {
        refresh();
        return neighbours.stream()
                .filter(neighbour -> !neighbour.isUnresponsive())
                .toList();
    }

    /** How many have work from this node. */
    long busyCount() {
        return neighbours.stream()
                .filter(neighbour -> neighbour.unackedJobs() > 0)
                .count();
    }

    /** Call while work is entering this node. One that takes none has no use for links. */
    void probeIfDue() {
        long nowMs = clock.steadyMs();
        if (nowMs < probeAtMs) {
            return;
        }
        probeAtMs = nowMs + PROBE_ROUND_GAP_MS;
        refresh();
        int probes = 0;
        for (int step = 0; step < neighbours.size() && probes < PROBES_PER_ROUND; step++) {
            nextToProbe = (nextToProbe + 1) % neighbours.size();
            Neighbour neighbour = neighbours.get(nextToProbe);
            if (neighbour.isUnresponsive() || Math.abs(nowMs - neighbour.heardAtMs()) > PROBE_AFTER_MS) {
                probe(neighbour);
                probes++;
            }
        }
    }

    private void probe(Neighbour neighbour) {
        long sentNanos = clock.steadyNanos();
        messenger.ask(
                neighbour.address(),
                new LoadProbe(),
                Load.class,
                PROBE_TIMEOUT_MS,
                load -> {
                    neighbour.onRoundTrip((clock.steadyNanos() - sentNanos) / 1e6);
                    neighbour.onLoad(load, clock.steadyMs());
                },
                neighbour::onSilence);
    }

    /** Each node ranks the others in its own random order, so a member that joins or leaves disturbs few links. */
    private void refresh() {
        if (layoutVersion == view.layoutVersion()) {
            return;
        }
        layoutVersion = view.layoutVersion();
        Map<Integer, Neighbour> known = new HashMap<>();
        neighbours.forEach(neighbour -> known.put(neighbour.memberId(), neighbour));
        Predicate<Member> suits = member -> member.up() && !member.address().equals(messenger.address());
        Stream<Member> drawn = view.roles().active().stream()
                .filter(suits)
                .sorted(Comparator.comparingLong(member -> HashCommon.murmurHash3(member.id() + salt)))
                .limit(mostNeighbours);
        neighbours = Stream.concat(favourites.get().stream().filter(suits), drawn)
                .distinct()
                .map(member -> Objects.requireNonNullElseGet(known.get(member.id()), () -> new Neighbour(member)))
                .toList();
    }
}
