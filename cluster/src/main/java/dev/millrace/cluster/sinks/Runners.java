package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.Sinks;
import dev.millrace.engine.time.rules.Level8;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Which node runs each sink. Sinks are shared out afresh whenever a member comes or goes, but a sound node, even a draining one,
 * keeps its sink until the next move, when it has no post under way. Two nodes that disagree on this only repeat a post.
 */
final class Runners {
    /** Longer than any post takes. */
    private static final long LONGEST_STAY_MS = 30_000;

    /** The sink as it was when it was to leave the node. */
    private record Stay(Member member, boolean wasDegraded, Sink sink, long since) {}

    private final ClusterView view;
    private final Map<String, Stay> stays = new TreeMap<>();
    private List<Member> members = List.of();
    private boolean areDegraded;
    private long layoutVersion = -1;

    Runners(ClusterView view) {
        this.view = view;
    }

    /** An address, or "" if no node can run it. */
    String of(Sink sink) {
        Stay stay = stays.get(sink.name().key());
        return stay != null ? stay.member().address() : Sinks.runnerOf(sink, members);
    }

    boolean awaitsHandOver(Sink sink) {
        return stays.containsKey(sink.name().key());
    }

    /**
     * Call it whenever the view has changed. False if no sink can have gone to another node, but for its own failure.
     *
     * @param onHandedOver is told of each sink that has left its node with a move
     */
    boolean update(Consumer<Sink> onHandedOver) {
        boolean isNewLayout = layoutVersion != view.layoutVersion();
        if (isNewLayout) {
            // A node of the release before gives its sinks up at once.
            if (view.follows(Level8.SINKS_ARE_HANDED_OVER)) {
                view.sinks().all().forEach(this::keep);
            }
            layoutVersion = view.layoutVersion();
            members = view.sinks().runners();
            areDegraded = members.stream().anyMatch(view::isDegraded);
        }
        List<Stay> ended = stays.values().stream().filter(this::isOver).toList();
        for (Stay stay : ended) {
            stays.remove(stay.sink().name().key());
            Sink now = view.sinks().get(stay.sink().name());
            if (now != null
                    && now.progress().movedAt() != stay.sink().progress().movedAt()) {
                onHandedOver.accept(now);
            }
        }
        return !ended.isEmpty() || isNewLayout;
    }

    /** After ticks that it has not seen. */
    void forget() {
        stays.clear();
        members = List.of();
        layoutVersion = -1;
    }

    private void keep(Sink sink) {
        String address = Sinks.runnerOf(sink, members);
        members.stream()
                .filter(member -> member.address().equals(address))
                .forEach(member ->
                        stays.putIfAbsent(sink.name().key(), new Stay(member, areDegraded, sink, view.time())));
    }

    /** Whether its node is no worse off than it was, or than the others are. */
    private boolean isSound(Stay stay) {
        Member now = view.member(stay.member().address());
        return now != null
                && now.up()
                && now.startId() == stay.member().startId()
                && (!view.isDegraded(now) || stay.wasDegraded() || areDegraded);
    }

    private boolean isOver(Stay stay) {
        Sink now = view.sinks().get(stay.sink().name());
        return now == null
                || now.turn() != stay.sink().turn()
                || now.progress().movedAt() != stay.sink().progress().movedAt()
                || view.time() - stay.since() > LONGEST_STAY_MS
                || now.paused()
                || now.obstacle(view.catalog()).isPresent()
                || Sinks.runnerOf(now, members).equals(stay.member().address())
                || !isSound(stay);
    }
}
