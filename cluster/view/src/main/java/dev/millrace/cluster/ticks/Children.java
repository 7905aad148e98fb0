package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Fetch;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.TreeMessages.FollowTicks;
import dev.millrace.cluster.ticks.TreeMessages.NoNews;
import dev.millrace.cluster.ticks.TreeMessages.TickRun;
import dev.millrace.cluster.ticks.TreeMessages.ViewPieceWanted;
import dev.millrace.cluster.ticks.TreeMessages.WholeView;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Pushes ticks to the nodes that have lately asked this one for them. */
final class Children {
    static final long IDLE_PUSH_GAP_MS = 250;
    private static final long FORGET_AFTER_MS = 1500;

    /** A whole view is large, so one is shared for this long, and no child gets two within it. */
    static final long WHOLE_VIEW_GAP_MS = 1000;

    private static final int LONGEST_FIRST_RUN = 32;

    /** Unless one tick has more. */
    private static final int MOST_RUN_BYTES = 8 << 20;

    private static final class Child {
        long nextIndex;
        boolean eager;
        long heardAtMs;
        long wholeViewNotBeforeMs = Long.MIN_VALUE;
    }

    private final Environment environment;
    private final Messenger messenger;
    private final ClusterView view;
    private final RecentTicks recent;
    private final Supplier<@Nullable String> leader;
    private final WorkQueue encoder;
    private final Map<String, Child> children = new LinkedHashMap<>();
    private @Nullable WholeView wholeView;
    private List<Bytes> viewPieces = List.of();
    private Loop.Timer viewExpiry = () -> {};
    private long idlePushAtMs = Long.MIN_VALUE;

    Children(
            Environment environment,
            Messenger messenger,
            ClusterView view,
            RecentTicks recent,
            Supplier<@Nullable String> leader) {
        this.environment = environment;
        this.messenger = messenger;
        this.view = view;
        this.recent = recent;
        this.leader = leader;
        encoder = environment.newCpuQueue();
        messenger.answer(
                ViewPieceWanted.class,
                Piece.class,
                (from, request, reply) -> reply.accept(viewPiece(request.wanted())));
    }

    void onFollow(String address, FollowTicks follow) {
        Child child = children.computeIfAbsent(address, unused -> new Child());
        child.nextIndex = follow.rewind() ? follow.nextIndex() : Math.max(child.nextIndex, follow.nextIndex());
        child.eager = follow.eager();
        child.heardAtMs = environment.clock().steadyMs();
        if (follow.rewind() || follow.eager()) {
            push(candidate -> candidate == child);
        }
    }

    /** The child has a parent that mends its gaps, so it gets only the ticks to come. */
    void onFollowToo(String address, Head head) {
        Child child = children.computeIfAbsent(address, unused -> new Child());
        child.nextIndex = Math.max(child.nextIndex, Math.max(head.index(), view.tickIndex()) + 1);
        child.eager = true;
        child.heardAtMs = environment.clock().steadyMs();
    }

    /** A new leader does not wait to be found. It serves these until they have had time to ask for themselves. */
    void adopt(List<String> addresses) {
        addresses.forEach(address -> children.computeIfAbsent(address, unused -> {
            Child child = new Child();
            child.nextIndex = view.tickIndex() + 1;
            child.eager = true;
            child.heardAtMs = environment.clock().steadyMs();
            return child;
        }));
    }

    boolean anyIsEager() {
        return children.values().stream().anyMatch(child -> child.eager);
    }

    void sayThatThereIsNoNews() {
        messenger.sendAll(List.copyOf(children.keySet()), new NoNews());
    }

    /** Call when the view has moved on. */
    void pushNews() {
        if (children.isEmpty()) {
            return;
        }
        long nowMs = environment.clock().steadyMs();
        boolean idleToo = nowMs >= idlePushAtMs;
        if (idleToo) {
            idlePushAtMs = nowMs + IDLE_PUSH_GAP_MS;
            children.values().removeIf(child -> nowMs - child.heardAtMs > FORGET_AFTER_MS);
            offerWholeView();
        }
        push(child -> idleToo || child.eager);
    }

    private void push(Predicate<Child> chosen) {
        Map<Long, List<String>> byNextIndex = new TreeMap<>();
        children.forEach((address, child) -> {
            if (!chosen.test(child) || child.nextIndex > view.tickIndex()) {
                return;
            }
            if (!needsWholeView(child)) {
                byNextIndex
                        .computeIfAbsent(child.nextIndex, unused -> new ArrayList<>())
                        .add(address);
                child.nextIndex = view.tickIndex() + 1;
            } else if (wholeView == null) {
                encodeWholeView();
            }
        });
        byNextIndex.forEach(this::sendRuns);
    }

    private void sendRuns(long firstIndex, List<String> addresses) {
        List<Bytes> ticks = recent.encodedFrom(firstIndex);
        long bytes = 0;
        for (int from = 0, to = 1; to <= ticks.size(); to++) {
            bytes += ticks.get(to - 1).length();
            if (to == ticks.size() || bytes + ticks.get(to).length() > MOST_RUN_BYTES) {
                Head head = recent.head(firstIndex + to - 1);
                messenger.sendAll(
                        addresses, new TickRun(firstIndex + from, ticks.subList(from, to), head, leader.get()));
                from = to;
                bytes = 0;
            }
        }
    }

    /** A node that has just started is not given a long run either, since each would need a copy of its own. */
    private boolean needsWholeView(Child child) {
        return child.nextIndex <= view.tickIndex()
                && (!recent.has(child.nextIndex) || (child.nextIndex == 1 && view.tickIndex() > LONGEST_FIRST_RUN));
    }

    /** All who are waiting share one frame. A frame each would fill the heap when many nodes start together. */
    private void offerWholeView() {
        WholeView whole = wholeView;
        if (whole == null) {
            return;
        }
        long nowMs = environment.clock().steadyMs();
        List<String> takers = new ArrayList<>();
        children.forEach((address, child) -> {
            if (needsWholeView(child) && nowMs >= child.wholeViewNotBeforeMs && whole.tickIndex() >= child.nextIndex) {
                takers.add(address);
                child.nextIndex = whole.tickIndex() + 1;
                child.wholeViewNotBeforeMs = nowMs + WHOLE_VIEW_GAP_MS;
            }
        });
        messenger.sendAll(takers, whole);
    }

    private void encodeWholeView() {
        if (encoder.size() > 0) {
            return;
        }
        ClusterView.Snapshot snapshot = view.snapshot();
        encoder.submit(() -> piecesOf(snapshot), pieces -> {
            viewPieces = pieces;
            wholeView = new WholeView(
                    snapshot.tickIndex(),
                    pieces.stream().mapToLong(Bytes::length).sum(),
                    pieces.get(0));
            keepWholeView();
            offerWholeView();
            push(child -> child.eager);
        });
    }

    private static List<Bytes> piecesOf(ClusterView.Snapshot snapshot) {
        List<Bytes> pieces = new ArrayList<>();
        Codec.of(ClusterView.Snapshot.class).encode(snapshot, piece -> {
            if (piece.length() > 0) {
                pieces.add(Bytes.of(piece.toArray()));
            }
        });
        return pieces;
    }

    private Piece viewPiece(Piece.Wanted wanted) {
        if (wholeView == null || wholeView.tickIndex() != wanted.version()) {
            return Piece.NONE;
        }
        keepWholeView();
        long skipped = wanted.offset();
        for (Bytes piece : viewPieces) {
            if (skipped < piece.length()) {
                Bytes rest = piece.slice((int) skipped, piece.length() - (int) skipped);
                return Piece.of(wanted.version(), wholeView.length(), rest, wanted);
            }
            skipped -= piece.length();
        }
        return Piece.NONE;
    }

    /** It stays for as long as a child may be asking for its pieces, unless the ticks that follow it are gone. */
    private void keepWholeView() {
        viewExpiry.cancel();
        expireWholeView(environment.clock().steadyMs() + Fetch.LONGEST_PAUSE_MS);
    }

    private void expireWholeView(long atLatestMs) {
        viewExpiry = environment.loop().schedule(WHOLE_VIEW_GAP_MS, () -> {
            boolean mayBeFetched = viewPieces.size() > 1 && environment.clock().steadyMs() < atLatestMs;
            if (wholeView != null && mayBeFetched && recent.has(wholeView.tickIndex() + 1)) {
                expireWholeView(atLatestMs);
            } else {
                wholeView = null;
                viewPieces = List.of();
            }
        });
    }
}
