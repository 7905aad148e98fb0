package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reduced hands of one way and epoch that have come to a replica's node. */
final class Collecting {
    /** A shard may have had no room for the first, or have begun again since. If it lacks the second too, it cannot use them. */
    private static final int MOST_JOINS = 2;

    private static final long NOT_JOINED = Long.MIN_VALUE;

    /** By incarnation, since a new start never got what the old one was asked. */
    private record Source(int hand, int incarnation) {}

    private final Hand first;

    /** By index. */
    private final NavigableMap<Integer, LanePartial> hands = new TreeMap<>();

    private final Map<Source, Inquiry> inquiries = new HashMap<>();
    private long heldBytes;
    private long joinedAtMs = NOT_JOINED;
    private int joinsLeft = MOST_JOINS;

    Collecting(Hand first) {
        this.first = first;
    }

    /** Gives the whole partial if this hand completes it. */
    @Nullable
    LanePartial add(Hand.HandReduced reduced, boolean hasRoom, long nowMs) {
        if (joinedAtMs != NOT_JOINED || joinsLeft == 0) {
            return null;
        }
        if (hands.putIfAbsent(reduced.hand().index(), reduced.partial()) != null) {
            return null;
        }
        boolean isComplete = hands.size() == first.count();
        if (!isComplete && hasRoom) {
            heldBytes += reduced.partial().byteCount();
            return null;
        }
        LanePartial whole = isComplete ? join(List.copyOf(hands.values())) : null;
        hands.clear();
        inquiries.clear();
        heldBytes = 0;
        joinsLeft = isComplete ? joinsLeft - 1 : 0;
        joinedAtMs = isComplete ? nowMs : NOT_JOINED;
        return whole;
    }

    boolean wasJoinedAfter(long ms) {
        return joinedAtMs > ms;
    }

    /** For a shard that still lacks the epoch. Returns whether the hands are worth waiting for. */
    boolean resume() {
        joinedAtMs = NOT_JOINED;
        return joinsLeft > 0;
    }

    List<Hand> awaited() {
        return IntStream.range(0, first.count())
                .filter(index -> !hands.containsKey(index))
                .mapToObj(first::withIndex)
                .toList();
    }

    Inquiry inquiryOf(Hand hand, Member reducer) {
        return inquiries.computeIfAbsent(
                new Source(hand.index(), reducer.incarnation()), absent -> new Inquiry(hand, reducer.address()));
    }

    long heldBytes() {
        return heldBytes;
    }

    /** Where a shard has just moved, reducers may differ in the partitions that they send. It speaks for those that all have, if any. */
    private static @Nullable LanePartial join(List<LanePartial> hands) {
        LanePartial named = hands.get(0);
        if (hands.size() == 1) {
            return named.pieces().isEmpty() ? null : named;
        }
        List<LanePartial.Piece> pieces = new ArrayList<>();
        for (ShardId shard : named.shards()) {
            if (hands.stream().allMatch(hand -> hand.shards().contains(shard))) {
                List<Bytes> parts = hands.stream()
                        .map(hand -> hand.pieceOf(shard.partition()))
                        .toList();
                ByteWriter out =
                        new ByteWriter(parts.stream().mapToInt(Bytes::length).sum());
                parts.forEach(out::putRaw);
                pieces.add(new LanePartial.Piece(shard.partition(), out.view()));
            }
        }
        long mapChangedAt =
                hands.stream().mapToLong(LanePartial::mapChangedAt).max().orElseThrow();
        long[] lost = hands.stream()
                .flatMapToLong(hand -> Arrays.stream(hand.lost()))
                .distinct()
                .toArray();
        return pieces.isEmpty()
                ? null
                : new LanePartial(named.lane(), named.epochEnd(), named.covered(), lost, false, mapChangedAt, pieces);
    }
}
