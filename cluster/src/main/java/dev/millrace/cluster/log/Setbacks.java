package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Lateness;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Stamps;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the producers that a spell has left later than they were before it, whether or not they gain ground. What is usual is a
 * producer's own {@link Lateness} if this node has seen it, and else its stream's, which the view keeps through restarts.
 */
final class Setbacks {
    /** A producer that has had no unusual row for this long has caught up, or has stopped. */
    private static final long QUIET_MS = 10_000;

    /** One that gains nothing for this long is late by its own doing. */
    static final long PATIENCE_MS = 10 * 60_000;

    private static final long LEARNING_MS = 60_000;

    /** A sign must reach the sequencer while its spell lasts, or it would begin another. */
    private static final long LEAST_LEFT_MS = 500;

    private static final class Setback {
        final Lateness usual;

        /** Rows before this watermark were late before the spell. */
        final long heldAt;

        final boolean hasPeers;
        long heardAt;
        long behindAt;
        long gainedAt;
        long leastMs = Long.MAX_VALUE;
        long newestStamp;
        int requestsBehind;

        Setback(Lateness usual, long heldAt, boolean hasPeers, long acceptedAt) {
            this.usual = usual;
            this.heldAt = heldAt;
            this.hasPeers = hasPeers;
            behindAt = gainedAt = acceptedAt;
        }

        /** 0 if the request is no later than usual. */
        long behindMs(Stamps stamps, long acceptedAt, long unheld, Backlogs.Spell spell) {
            return stamps.lateByMs(heldAt, unheld)
                    .filter(lateMs -> !usual.includes(lateMs))
                    .reduce(behindWithPeersMs(stamps, acceptedAt, spell), Math::max);
        }

        /** A watermark on the data waits for producers that are all behind, but only until the first of them gains. A stamp may stand for
         * all the time until its producer's next. */
        private long behindWithPeersMs(Stamps stamps, long acceptedAt, Backlogs.Spell spell) {
            long newest = hasPeers && usual.isNone()
                    ? stamps.from(heldAt, acceptedAt).max().orElse(0)
                    : 0;
            if (newest <= newestStamp) {
                return 0;
            }
            long stepMs = newest - newestStamp;
            newestStamp = newest;
            long behindMs = stamps.rule().behind(acceptedAt) - spell.usualMs() - newest;
            return behindMs > Backlogs.BACKLOG_MS + stepMs ? behindMs : 0;
        }
    }

    private final Ticks ticks;
    private final ClusterView view;
    private final Consumer<Sender> onBehind;

    /** In both, the least recent are first. */
    private final Object2ObjectLinkedOpenHashMap<Sender, Lateness> habits = new Object2ObjectLinkedOpenHashMap<>();

    private final Object2ObjectLinkedOpenHashMap<Sender, Setback> setbacks = new Object2ObjectLinkedOpenHashMap<>();

    /** For each stream of whose lateness the sequencer is being told, the bands that have been seen since. */
    private final Map<Integer, Long> untold = new TreeMap<>();

    Setbacks(Ticks ticks, Consumer<Sender> onBehind) {
        this.ticks = ticks;
        this.onBehind = onBehind;
        view = ticks.view();
    }

    /**
     * For each request that has landed.
     *
     * @param unheld the watermark that it would have met with no hold
     * @param spell null if its stream is in none
     */
    void onAccepted(Sender sender, Stamps stamps, long acceptedAt, long unheld, Backlogs.@Nullable Spell spell) {
        Setback setback = setbacks.remove(sender);
        if (spell == null) {
            learn(sender, Lateness.bandsOf(stamps.lateByMs(0, unheld)), acceptedAt);
            return;
        }
        boolean isDelayed = spell.hasDelayed(stamps, acceptedAt);
        if (setback == null || acceptedAt - setback.heardAt > QUIET_MS) {
            setback = hasHistory(sender, spell) && (isDelayed || goesOnHere(sender, stamps, acceptedAt, unheld, spell))
                    ? newSetback(sender, stamps, acceptedAt, spell)
                    : null;
        }
        if (setback != null) {
            setback.heardAt = acceptedAt;
            long behindMs = setback.behindMs(stamps, acceptedAt, unheld, spell);
            if (behindMs > 0 || isDelayed || acceptedAt - setback.behindAt <= QUIET_MS) {
                // One that is given up stays, lest it be taken for a new one.
                keep(setbacks, sender, setback);
                if (acceptedAt - setback.gainedAt <= PATIENCE_MS) {
                    follow(sender, setback, behindMs, acceptedAt, spell);
                    return;
                }
                setback.behindAt = behindMs > 0 ? acceptedAt : setback.behindAt;
            }
        }
        learnInSpell(sender, stamps, acceptedAt, unheld, spell);
    }

    private Setback newSetback(Sender sender, Stamps stamps, long acceptedAt, Backlogs.Spell spell) {
        return new Setback(
                usualOf(sender), spell.heldAt(), stamps.rule().followsData() && hasPeers(sender), acceptedAt);
    }

    /** Earlier editions kept no lateness, and an upgrade is itself a stall. */
    private boolean hasHistory(Sender sender, Backlogs.Spell spell) {
        long keptSince = view.rulesChangedAt(Edition.SIXTH);
        return keptSince <= Math.max(view.catalog().stream(sender.streamId()).createdAt(), spell.from() - LEARNING_MS);
    }

    /** Whether it may be one that is behind, and has come from another node or taken a new id. */
    private boolean goesOnHere(Sender sender, Stamps stamps, long acceptedAt, long unheld, Backlogs.Spell spell) {
        Lateness own = usualOf(sender);
        return spell.isFollowed(sender, acceptedAt)
                || (spell.isAnyFollowed(acceptedAt)
                        && stamps.lateByMs(spell.heldAt(), unheld)
                                .anyMatch(lateMs -> !own.includes(lateMs)
                                        && !spell.told().lateness().includes(lateMs)));
    }

    private Lateness usualOf(Sender sender) {
        return habits.getOrDefault(sender, view.spells(sender.streamId()).lateness());
    }

    private boolean hasPeers(Sender sender) {
        return view.members().stream()
                .anyMatch(member -> view.sendersOf(member).stream()
                        .anyMatch(other -> other.streamId() == sender.streamId()
                                && (!other.equals(sender)
                                        || (other.producer() == Sender.UNNAMED && !member.equals(ticks.self())))));
    }

    private void follow(Sender sender, Setback setback, long behindMs, long acceptedAt, Backlogs.Spell spell) {
        setback.requestsBehind = behindMs == 0 ? 0 : setback.requestsBehind + 1;
        // In a fleet, some meter is always sending the first row that is as late as the others' often are.
        if (behindMs == 0
                || (setback.requestsBehind == 1 && spell.told().lateness().includes(behindMs))) {
            return;
        }
        setback.behindAt = acceptedAt;
        if (behindMs <= setback.leastMs - Backlogs.LEAST_GAIN_MS) {
            setback.leastMs = behindMs;
            setback.gainedAt = acceptedAt;
        }
        if (spell.until() - view.time() >= LEAST_LEFT_MS) {
            onBehind.accept(sender);
        }
    }

    private void learn(Sender sender, long bands, long acceptedAt) {
        int streamId = sender.streamId();
        Lateness ofStream = view.spells(streamId).lateness();
        if (bands != 0 || !ofStream.isNone() || habits.containsKey(sender)) {
            keep(habits, sender, habits.getOrDefault(sender, Lateness.NONE).and(acceptedAt, bands));
        }
        if (untold.computeIfPresent(streamId, (id, others) -> others | bands) == null) {
            tell(streamId, bands, acceptedAt);
        }
    }

    private void tell(int streamId, long bands, long time) {
        Lateness known = view.spells(streamId).lateness();
        if (!known.and(time, bands).equals(known) && view.follows(Edition.SIXTH)) {
            untold.put(streamId, 0L);
            ticks.submit(new Submission.LateAsUsual(streamId, bands), outcome -> {
                long since = Objects.requireNonNull(untold.remove(streamId));
                if (since != 0) {
                    tell(streamId, since, time);
                }
            });
        }
    }

    /** A row that was late before the spell does not say by how much, since it may have waited too. The stream learns nothing now. */
    private void learnInSpell(Sender sender, Stamps stamps, long acceptedAt, long unheld, Backlogs.Spell spell) {
        Lateness usual = usualOf(sender);
        long bands = Lateness.bandsOf(stamps.lateByMs(spell.heldAt(), unheld));
        if (usual.isNone()) {
            bands |= Lateness.bandsOf(stamps.lateByMs(0, spell.heldAt())
                    .flatMap(lateMs -> LongStream.of(lateMs, lateMs + unheld - spell.heldAt())));
            bands = Lateness.withThoseBetween(bands);
        }
        if (bands != 0) {
            keep(habits, sender, usual.and(acceptedAt, bands));
        }
    }

    private static <T> void keep(Object2ObjectLinkedOpenHashMap<Sender, T> bySender, Sender sender, T value) {
        bySender.putAndMoveToLast(sender, value);
        if (bySender.size() > Backlogs.MOST_FOLLOWED) {
            bySender.removeFirst();
        }
    }
}
