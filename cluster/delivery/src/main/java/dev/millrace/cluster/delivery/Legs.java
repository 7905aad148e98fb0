package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.ShardId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The legs that bring one subscription its windows, or its twins'. */
final class Legs {
    private final Function<List<Strand>, Leg> newLeg;
    private final List<Leg> legs = new ArrayList<>();

    Legs(Function<List<Strand>, Leg> newLeg) {
        this.newLeg = newLeg;
    }

    int size() {
        return legs.size();
    }

    /** Gives the strands legs, and forgets those that have no strand left. */
    void open(List<Strand> strands) {
        legs.removeIf(Leg::isClosed);
        Map<ShardId, List<Strand>> byShard = new LinkedHashMap<>();
        for (Strand strand : strands) {
            if (strand.isSlice()) {
                legs.add(newLeg.apply(List.of(strand)));
            } else {
                byShard.computeIfAbsent(strand.stay().shard(), shard -> new ArrayList<>())
                        .add(strand);
            }
        }
        byShard.values().forEach(group -> legs.add(newLeg.apply(group)));
    }

    void resume() {
        legs.forEach(Leg::resume);
    }

    void detach() {
        legs.forEach(Leg::detach);
    }

    /** The earlier of this time and the slowest leg's. */
    long through(long latest) {
        long through = latest;
        for (Leg leg : legs) {
            through = Math.min(through, leg.through());
        }
        return through;
    }
}
