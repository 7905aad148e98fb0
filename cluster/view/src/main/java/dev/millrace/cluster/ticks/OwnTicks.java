package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The ticks that this voter's sequencer has made, until the leader is known to have made the same.
 *
 * <p>A voter takes no tick from the tree that its Raft log lacks. If the other voters lose their disks, the
 * cluster then goes on from all that this one has. Only when Raft does not reach it, and the tree does, it makes do with the tree.
 */
final class OwnTicks {
    private static final long OVERTAKEN_AFTER_MS = 800;
    /** So that nodes which stand still at different ticks do not pass for a log that is moving. */
    private static final int OVERTAKEN_AFTER_NEWS = 8;
    /** A sequencer that is further behind the tree than this is replaying. */
    private static final long NEAR_MS = 500;

    private static final int MOST_HEADS = 256;

    /** {@code whole} is the view after the tick, for a node that lacks the ticks before it. */
    record Made(Tick tick, long checksumBefore, Head head, ClusterView.@Nullable Snapshot whole) {}

    private final Clock clock;
    private final ClusterView view;
    private final Consumer<Made> onConfirmed;
    private final Deque<Made> unconfirmed = new ArrayDeque<>();
    /** The checksums that other nodes have shown for ticks that the sequencer has yet to make, by index. */
    private final TreeMap<Long, Long> ahead = new TreeMap<>();

    private Head made = new Head(0, 0, 0);
    private long confirmedThrough;
    private long newestHeardTime;
    private long firstNewsAtMs;
    private int news;
    private boolean overtaken;

    OwnTicks(Clock clock, ClusterView view, Consumer<Made> onConfirmed) {
        this.clock = clock;
        this.view = view;
        this.onConfirmed = onConfirmed;
    }

    long confirmedThrough() {
        return confirmedThrough;
    }

    boolean isOvertaken() {
        return overtaken;
    }

    /** The leader's own ticks are the standard, and so are those that are older than checksums. */
    void add(Tick tick, long checksumBefore, ClusterView after, boolean leads) {
        if (tick.index() != made.index() + 1) {
            unconfirmed.clear();
            confirmedThrough = 0;
        }
        made = Head.of(after);
        news = 0;
        overtaken &= tick.time() < view.time() - NEAR_MS;
        boolean follows = tick.index() <= view.tickIndex() + 1 || leadsOnFromView();
        boolean isWanted = leads || tick.time() >= newestHeardTime - NEAR_MS;
        unconfirmed.add(new Made(tick, checksumBefore, made, follows || !isWanted ? null : after.snapshot()));
        Long theirs = ahead.get(made.index());
        ahead.headMap(made.index(), true).clear();
        if (leads || made.checksum() == 0 || (theirs != null && theirs == made.checksum())) {
            confirmThrough(made.index());
        }
    }

    /** Of another node's view. Only a match means anything, since that node may be the one that differs. */
    void hear(Head head) {
        if (head.index() <= made.index()) {
            confirm(head.index(), head.checksum());
        } else {
            ahead.put(head.index(), head.checksum());
            if (ahead.size() > MOST_HEADS) {
                ahead.pollFirstEntry();
            }
        }
        if (head.time() > Math.max(newestHeardTime, made.time())) {
            newestHeardTime = head.time();
            if (news++ == 0) {
                firstNewsAtMs = clock.steadyMs();
            }
            overtaken |= news >= OVERTAKEN_AFTER_NEWS && clock.steadyMs() - firstNewsAtMs > OVERTAKEN_AFTER_MS;
        }
    }

    /** False if the sequencer's tick of this index has another checksum. */
    boolean confirm(long index, long checksum) {
        for (Made each : unconfirmed) {
            if (each.head().index() == index) {
                if (each.head().checksum() != checksum) {
                    return false;
                }
                confirmThrough(index);
                break;
            }
        }
        return true;
    }

    /** Whether the ticks that are waiting will bring the view as far as they go. */
    private boolean leadsOnFromView() {
        return unconfirmed.stream()
                .anyMatch(each -> each.whole() != null || each.head().index() <= view.tickIndex() + 1);
    }

    private void confirmThrough(long index) {
        confirmedThrough = index;
        while (!unconfirmed.isEmpty() && unconfirmed.element().head().index() <= index) {
            onConfirmed.accept(unconfirmed.remove());
        }
    }
}
