package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.NamePattern;
import dev.millrace.cluster.view.Sink;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one sink's {@link Episodes} for as long as this node alone posts for it, and learns them from Alertmanager's list when it takes the sink
 * over. A receiver that refuses its list gets no new episode's label, since no other node could then resolve that alert. Use it on the loop.
 */
final class EpisodeWatch {
    /** Posts wait no longer for the list. */
    private static final long PATIENCE_MS = 1_000;

    private enum Listing {
        AWAITED,
        LATE,
        READ,
        /** In a way that may pass. */
        FAILED,
        REFUSED
    }

    /** From one list on. */
    private static final class Spell {
        final Sink sink;
        final Episodes episodes;
        final List<Runnable> waiting = new ArrayList<>();
        Listing listing = Listing.REFUSED;
        long sweptAt;

        Spell(Sink sink, PostRoom memory) {
            this.sink = sink;
            episodes = new Episodes(memory::hasRoomForKeys);
        }

        void reach(Listing further) {
            listing = further;
            List<Runnable> posts = List.copyOf(waiting);
            waiting.clear();
            posts.forEach(Runnable::run);
        }
    }

    private @Nullable Spell spell;

    static boolean isKeptFor(SinkHost.Context context, Sink sink) {
        return sink.givesAlerts() && context.view().follows(Level10.EPISODES_ARE_ALERTS_OF_THEIR_OWN);
    }

    /** Call it when another node may have posted. */
    void forget() {
        spell = null;
    }

    /** Asks for the list ahead of the first post. */
    void prepare(SinkHost.Context context, Sink sink) {
        if (isKeptFor(context, sink) && !isFor(sink)) {
            spellFor(context, sink);
        }
    }

    /** Gives the body as it is to be posted, on a later turn. */
    void label(SinkHost.Context context, Sink sink, Bytes body, Consumer<Bytes> then) {
        Spell its = spellFor(context, sink);
        Runnable labelling = () -> {
            long namedFrom = namedFrom(its, context);
            long now = context.view().time();
            context.queue().submit(() -> its.episodes.label(body, namedFrom, now), then);
        };
        if (its.listing == Listing.AWAITED) {
            its.waiting.add(labelling);
        } else {
            labelling.run();
        }
    }

    void sweep(SinkHost.Context context) {
        long now = context.view().time();
        if (spell != null && now - spell.sweptAt >= Refresh.EVERY_MS) {
            Episodes episodes = spell.episodes;
            spell.sweptAt = now;
            context.queue().post(() -> episodes.sweep(now));
        }
    }

    long heldBytes() {
        return spell == null ? 0 : spell.episodes.heldBytes();
    }

    /** Until the list comes, an alert from before the upgrade is taken to fire with no label. */
    private static long namedFrom(Spell spell, SinkHost.Context context) {
        long upgradedAt = context.view().rulesChangedAt(Level10.EPISODES_ARE_ALERTS_OF_THEIR_OWN);
        return switch (spell.listing) {
            case REFUSED -> Long.MAX_VALUE;
            case AWAITED, LATE, FAILED -> spell.sink.createdAt() < upgradedAt ? upgradedAt : 0;
            case READ -> 0;
        };
    }

    private boolean isFor(Sink sink) {
        return spell != null
                && sink.turn() == spell.sink.turn()
                && sink.createdAt() == spell.sink.createdAt()
                && sink.query().equals(spell.sink.query())
                && sink.target().equals(spell.sink.target());
    }

    /** Until it has a list, it asks again before each post. */
    private Spell spellFor(SinkHost.Context context, Sink sink) {
        Spell its = spell != null && isFor(sink) ? spell : new Spell(sink, context.memory());
        spell = its;
        if (its.listing == Listing.FAILED || its.listing == Listing.REFUSED) {
            list(its, context);
        }
        return its;
    }

    private static void list(Spell spell, SinkHost.Context context) {
        AlertReader reader = new AlertReader(context.memory()::limitBytes, spell.episodes::adopt);
        String names = spell.sink
                .pattern()
                .map(pattern -> new NamePattern(pattern.text()).literals())
                .orElse(spell.sink.query().key());
        spell.listing = Listing.AWAITED;
        var patience = context.loop().schedule(PATIENCE_MS, () -> spell.reach(Listing.LATE));
        context.loop()
                .whenDone(
                        context.receivers()
                                .listAlerts(spell.sink.target(), Seal.filterWithNotices(names), reader::read),
                        (status, never) -> context.loop().execute(() -> {
                            patience.cancel();
                            if (reader.hasBegun() || spell.listing == Listing.AWAITED) {
                                spell.reach(
                                        reader.hasBegun()
                                                ? Listing.READ
                                                : mayPass(status) ? Listing.FAILED : Listing.REFUSED);
                            }
                        }));
    }

    private static boolean mayPass(@Nullable Integer status) {
        return status == null
                || List.of(Receivers.NO_ANSWER, 408, 429, 500, 502, 503, 504).contains(status);
    }
}
