package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reduced hands of one epoch that have come to a replica's node. */
final class Collecting {
    /** A shard may have had no room for the first, or have begun again since. If it lacks the second too, it cannot use them. */
    private static final int MOST_JOINS = 2;

    private static final long NOT_JOINED = Long.MIN_VALUE;

    /** By incarnation, since a new start never got what the old one was asked. */
    private record Source(int hand, int incarnation) {}

    private final Hand first;

    /** By their origins, and then by index. Reducers differ in their origins only where a rerun has raced another run. */
    private final Map<LongList, NavigableMap<Integer, LanePartial>> versions = new LinkedHashMap<>();

    private final Map<Source, Inquiry> inquiries = new HashMap<>();
    private long heldBytes;
    private long joinedAtMs = NOT_JOINED;
    private int joinsLeft = MOST_JOINS;

    Collecting(Hand first) {
        this.first = first;
    }

    /** Gives the whole partial if this hand completes it. */
    @Nullable
    LanePartial add(Hand.ReducedHand reduced, boolean hasRoom, long nowMs) {
        if (joinedAtMs != NOT_JOINED || joinsLeft == 0) {
            return null;
        }
        NavigableMap<Integer, LanePartial> hands =
                versions.computeIfAbsent(LongList.of(reduced.origins()), absent -> new TreeMap<>());
        if (hands.putIfAbsent(reduced.hand().index(), reduced.partial()) != null) {
            return null;
        }
        boolean isComplete = hands.size() == first.count();
        if (!isComplete && hasRoom) {
            heldBytes += reduced.partial().byteCount();
            return null;
        }
        versions.clear();
        inquiries.clear();
        heldBytes = 0;
        joinsLeft = isComplete ? joinsLeft - 1 : 0;
        joinedAtMs = isComplete ? nowMs : NOT_JOINED;
        return isComplete ? join(List.copyOf(hands.values())) : null;
    }

    boolean wasJoinedAfter(long ms) {
        return joinedAtMs > ms;
    }

    /** For a shard that still lacks the epoch. Returns whether the hands are worth waiting for. */
    boolean resume() {
        joinedAtMs = NOT_JOINED;
        return joinsLeft > 0 && versions.size() <= 1;
    }

    /** Counting round from this index. There is one until they are joined. */
    Hand firstAwaitedFrom(int start) {
        return IntStream.range(start, start + first.count())
                .map(index -> index % first.count())
                .filter(index -> versions.values().stream().noneMatch(hands -> hands.containsKey(index)))
                .mapToObj(index -> new Hand(first.lane(), first.epochEnd(), index, first.count()))
                .findFirst()
                .orElseThrow();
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
        return pieces.isEmpty()
                ? null
                : new LanePartial(
                        named.lane(), named.epochEnd(), named.covered(), named.lost(), false, mapChangedAt, pieces);
    }
}
