package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkNotes;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one attempt at a sink to Alertmanager does besides passing changes on: it leaves out shelved keys, and begins each {@link Refresh}. */
final class Paging {
    private static final long READ_AGAIN_MS = 500;
    /** While orders keep coming, refreshes follow one another with no rest. Not each of those asks Alertmanager what fires. */
    private static final long LIST_AGAIN_MS = 10_000;

    private final SinkHost.Context context;
    private final Sink sink;
    private final AlertTerms terms;
    private final Tenure tenure;
    private final Runnable onRead;
    private final ShelfWatch watch;
    private @Nullable QueryInfo alarm;
    private @Nullable MillraceException error;
    private boolean hasToldOfWithholding;

    /** The keys that the post in the making fires. */
    private final List<Bytes> raises = new ArrayList<>();

    /** As the last refresh found them, with the raises that have been cut since. */
    private HeldKeys held;

    private @Nullable Refresh refresh;
    private long readAgainAt;
    private long listAgainAt;
    private long listingBytes;
    /** For the next refresh. */
    private @Nullable Strays strays;

    private long unreadSince = Long.MAX_VALUE;

    Paging(SinkHost.Context context, Sink sink, SinkNotes notes, Tenure tenure, Runnable onRead) {
        this.sink = sink;
        this.context = context;
        this.tenure = tenure;
        this.onRead = onRead;
        terms = context.termsOf(sink);
        HeldKeys left = tenure.takeHeldKeys(sink.progress().movedAt());
        held = left != null ? left : new HeldKeys(context.memory());
        if (left == null
                && (mayHaveAnothersRaises()
                        || terms.oldestHold(notes, context.view().time()).isPresent())) {
            held.holdAll();
        }
        strays = tenure.takeStrays();
        watch = new ShelfWatch(context, sink.createdAt(), onRead, failure -> error = failure);
        context.queue().post(() -> tenure.firing.settle(false));
    }

    /** Why it cannot go on. */
    @Nullable
    MillraceException error() {
        return error;
    }

    Shelves shelves() {
        return watch.shelves();
    }

    /** The one that is under way. */
    @Nullable
    Refresh refresh() {
        return refresh;
    }

    /** It then asks Alertmanager what fires. Nothing waits for the answer, but any strays in it call for another refresh. */
    void onRefreshed(Refresh done) {
        long now = context.view().time();
        Shelves known = shelves();
        boolean asks = context.berth().asksReceiver();
        Strays found =
                asks && now >= listAgainAt && strays == null ? done.newStrays(known, now, context.memory()) : null;
        if (!asks) {
            context.queue()
                    .post(() -> tenure.dueSeals = done.sealsDue(known, now).toArray());
        }
        if (found != null) {
            listAgainAt = Long.MAX_VALUE;
            listingBytes = done.heldBytes();
            Runnable onListed = () -> {
                listAgainAt = found.isFull() ? now : now + LIST_AGAIN_MS;
                listingBytes = 0;
                strays = found.isEmpty() ? null : found;
            };
            context.loop()
                    .whenDone(
                            context.receivers()
                                    .listAlerts(sink.target(), terms.seal().filter(), found::read),
                            (listed, never) ->
                                    context.loop().execute(() -> context.queue().run(found::endList, onListed)));
        }
        refresh = null;
        held = done.held();
        tenure.onRefreshed(sink.target(), terms);
        tenure.isQuiet = done.foundNothing();
    }

    /** A restart may be too quick to fail any post. Nothing waits for the answer. */
    void askWhenReceiverStarted() {
        if (context.berth().asksReceiver()) {
            ReceiverStart.ask(context, sink.target(), time -> {
                tenure.receiverStartedAt = Math.max(tenure.receiverStartedAt, time);
                onRead.run();
            });
        }
    }

    void onReceived() {
        raises.clear();
        tenure.isQuiet = false;
        context.queue().post(() -> tenure.firing.settle(true));
    }

    void close() {
        if (refresh != null) {
            refresh.close();
        }
    }

    /** Whether it knows of every order, and no refresh is due or under way. */
    boolean isIdle(SinkPosition position) {
        return refresh == null
                && strays == null
                && watch.knowsOrderAt(lastOrderAt())
                && !owesRefresh(position.refreshedAt());
    }

    /** Leaves the tenure what an attempt from this move would otherwise need a refresh to find. */
    void rest(SinkPosition position, long movedAt) {
        tenure.leaveHeldKeys(held, movedAt);
        tenure.nextShelfEndsAt =
                Objects.requireNonNullElse(shelves().ends().higher(position.refreshedAt()), Long.MAX_VALUE);
    }

    long heldBytes() {
        return watch.heldBytes() + held.heldBytes() + listingBytes + (refresh == null ? 0 : refresh.heldBytes());
    }

    /** Whether it knows of every order that came before a result which had closed by this time. */
    boolean knowsShelvesAt(long time) {
        return watch.knowsOrderAt(lastOrderAt()) || (alarm != null && watch.knowsOrderAt(alarm.lastClosing(time) - 1));
    }

    /** Whether the post that has been cut fires a key that is now known to be shelved. */
    boolean firesShelvedKey(SinkPosition position) {
        long now = context.view().time();
        boolean withholds = withholdsRaises(position);
        return raises.stream().anyMatch(key -> withholds || shelves().until(key) > now);
    }

    boolean owesRefresh(long refreshedAt) {
        if (!watch.hasRead()) {
            return true;
        }
        long now = context.view().time();
        return watch.knownOrderAt() > refreshedAt
                || now - refreshedAt >= Refresh.EVERY_MS
                || shelves().anyEndsIn(refreshedAt, watch.knownThrough(lastOrderAt(), now))
                || tenure.hasRefreshedOtherwise(sink.target(), terms);
    }

    /** Begins a read of the shelves, if one is due. */
    void reviewShelves(SinkPosition position) {
        // A dropped alarm's raised keys have gone with it, and a read of the name could be of another query.
        alarm = context.view().catalog().lives(sink.query()).stream()
                .filter(each -> each.startsAt() == position.life() && !each.isDropped())
                .findAny()
                .orElse(null);
        watch.review(alarm, lastOrderAt());
    }

    /** Begins one, if it is due. Call it while all that has been cut has been received. */
    void reviewRefresh(SinkPosition position, SinkNotes notes) {
        long now = context.view().time();
        if (alarm != null
                && refresh == null
                && watch.hasRead()
                && now >= readAgainAt
                && (notes.refresh() != null || strays != null || owesRefresh(position.refreshedAt()))
                && hasRoom(now - position.refreshedAt())) {
            beginRefresh(alarm, position, notes, now);
        }
    }

    /** Safe on the sinks' queue. A shelved key's clear is sent only while that key may be firing, and a held key's is left to a refresh. */
    ParcelCutter.Sieve sieve(SinkPosition position) {
        long now = context.view().time();
        Shelves known = shelves();
        Refresh underWay = refresh;
        HeldKeys holding = held;
        boolean mayBeFiring = lastOrderAt() > position.refreshedAt();
        boolean withholds = withholdsRaises(position);
        return (query, row) -> {
            if (!row.raises() && known.until(row.key()) <= now && holding.holds(row.key())) {
                return true;
            }
            Firing.Alerts alerts = tenure.firing.of(query, terms);
            boolean leavesOut = withholds
                    ? row.raises()
                    : known.until(row.key()) > now && (row.raises() || !(mayBeFiring || alerts.contains(row.key())));
            if (underWay != null) {
                underWay.noteChange(row.key());
            }
            if (!leavesOut) {
                alerts.onSending(row.key(), row.raises());
                if (row.raises()) {
                    raises.add(row.key());
                }
                if (row.raises() && terms.holdsRaises()) {
                    holding.add(row.key());
                    if (underWay != null) {
                        underWay.held().add(row.key());
                    }
                }
            }
            return leavesOut;
        };
    }

    /** For a post that is made again as it was. It only notes the raises, for {@link #firesShelvedKey}. */
    ParcelCutter.Sieve sieveOfRetry() {
        return (query, row) -> {
            if (row.raises()) {
                raises.add(row.key());
            }
            return false;
        };
    }

    /** The line, if one is due, that says that raises are being left out. */
    List<ResultLine> takeNotice(SinkPosition position) {
        if (hasToldOfWithholding || !withholdsRaises(position)) {
            return List.of();
        }
        hasToldOfWithholding = true;
        return List.of(new ResultLine.StreamNotice(
                "",
                new Notice(Notice.Cause.LOST, position.after(), context.view().time(), 0),
                List.of()));
    }

    private void beginRefresh(QueryInfo of, SinkPosition position, SinkNotes notes, long now) {
        RecentChanges recent = new RecentChanges(context, of, terms, position);
        recent.start(notes);
        if (mayHaveAnothersRaises()) {
            context.queue().post(recent.held::holdAll);
        }
        boolean isNewSink =
                now - sink.createdAt() < Refresh.EVERY_MS && lastOrderAt() == 0 && position.refreshedAt() == 0;
        Refresh begun = new Refresh(
                Objects.requireNonNullElse(
                        notes.refresh(), new SinkNotes.RefreshPlace(watch.knownThrough(lastOrderAt(), now), 0)),
                terms,
                tenure.firing,
                recent,
                notes.oldestDoubt(now).isPresent() || lastOrderAt() > position.refreshedAt(),
                isNewSink ? sink.createdAt() : Long.MAX_VALUE);
        if (strays != null) {
            begun.resolve(strays);
            strays = null;
        }
        refresh = begun;
        context.berth()
                .read(
                        sink.query(),
                        null,
                        context.replyTo(
                                lines -> {
                                    unreadSince = Long.MAX_VALUE;
                                    begun.onRead(
                                            lines.get(0),
                                            position.life(),
                                            context.view().time());
                                    onRead.run();
                                },
                                this::onUnread));
    }

    /** Changes go on meanwhile. In the end another node gets to try. */
    private void onUnread(MillraceException failure) {
        long now = context.view().time();
        close();
        refresh = null;
        readAgainAt = now + READ_AGAIN_MS;
        unreadSince = Math.min(unreadSince, now);
        if (now - unreadSince >= Refresh.EVERY_MS) {
            error = failure;
        }
    }

    /**
     * Another sink may have sent any key's raise just before this one began, and this one's first refresh sends those that were never sent. No
     * note says which, so it holds them all for their time.
     */
    private boolean mayHaveAnothersRaises() {
        ClusterView view = context.view();
        return terms.holdsRaises()
                && view.time() < sink.createdAt() + terms.minFiringMs()
                && view.catalog().rememberedLives(sink.query()).stream()
                        .anyMatch(life -> view.backdated().createdAt(life) < sink.createdAt());
    }

    private long lastOrderAt() {
        return context.lastOrderFor(sink);
    }

    /** Whether some keys may be shelved, and nothing says which any more. */
    private boolean withholdsRaises(SinkPosition position) {
        boolean predatesSink =
                position.refreshedAt() == 0 && context.view().sinks().beganBefore(sink, position.life());
        return shelves().areGone()
                && ((predatesSink && mayHaveHadShelves(position))
                        || position.hadShelves()
                        || lastOrderAt() > Math.max(position.life(), position.refreshedAt()));
    }

    private boolean mayHaveHadShelves(SinkPosition position) {
        return context.view().catalog().lives(sink.query()).stream()
                .filter(life -> life.startsAt() == position.life())
                .allMatch(context.view().sinks()::mayHaveShelves);
    }

    /** A refresh waits for memory, but not until its alerts lapse. */
    private boolean hasRoom(long sinceRefreshMs) {
        return !context.memory().isFull() || sinceRefreshMs > 2 * Refresh.EVERY_MS;
    }
}
