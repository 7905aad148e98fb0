package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.engine.Lookup;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one attempt at a sink to Alertmanager does besides passing changes on: it reads the shelves, and begins each {@link Refresh}. */
final class Paging {
    private final SinkHost.Context context;
    private final Sink sink;
    private final Runnable onRead;
    private @Nullable MillraceException error;
    private @Nullable Shelves shelves;
    private boolean isReadingShelves;
    private boolean hasToldOfWithholding;
    private @Nullable Refresh refresh;

    Paging(SinkHost.Context context, Sink sink, Runnable onRead) {
        this.sink = sink;
        this.context = context;
        this.onRead = onRead;
    }

    /** Why a read failed. It is not tried again. */
    @Nullable
    MillraceException error() {
        return error;
    }

    Shelves shelves() {
        return Objects.requireNonNull(shelves);
    }

    /** The one that is under way. */
    @Nullable
    Refresh refresh() {
        return refresh;
    }

    void onRefreshed() {
        refresh = null;
    }

    long heldBytes() {
        return (shelves == null ? 0 : shelves.heldBytes()) + (refresh == null ? 0 : refresh.heldBytes());
    }

    /** No change may be sent before this. They are read once, since a SHELVE ends the attempt. */
    boolean knowsShelves() {
        return shelves != null;
    }

    boolean owesRefresh(long refreshedAt) {
        long now = context.view().time();
        return sink.shelvedAt() > refreshedAt
                || now - refreshedAt >= Refresh.EVERY_MS
                || shelves == null
                || shelves.anyEndsIn(refreshedAt, now);
    }

    /** Begins the reads that are due. */
    void review(SinkPosition position) {
        long now = context.view().time();
        if (isDropped(position.life())) {
            shelves = Objects.requireNonNullElse(shelves, Shelves.GONE);
        } else if (shelves == null) {
            if (!isReadingShelves && isPastLastOrder(now)) {
                readShelves(position.life());
            }
        } else if (refresh == null && owesRefresh(position.refreshedAt()) && hasRoom(now - position.refreshedAt())) {
            Refresh begun = new Refresh(sink, position.refreshedAt(), now);
            refresh = begun;
            context.alarms().read(List.of(sink.query().key()), replyTo(answer -> {
                begun.onRead(answer, position.life(), context.view().time());
                onRead.run();
            }));
        }
    }

    /** Safe on any thread. A shelved key's clear is sent only until a refresh has resolved that key. */
    ParcelCutter.Sieve sieve(SinkPosition position) {
        long now = context.view().time();
        Shelves known = shelves();
        Refresh underWay = refresh;
        boolean mayBeFiring = sink.shelvedAt() > position.refreshedAt();
        boolean withholds = withholdsRaises(position);
        return row -> {
            if (underWay != null) {
                underWay.noteChange(row.key());
            }
            return withholds ? row.raises() : known.until(row.key()) > now && (row.raises() || !mayBeFiring);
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

    /** Whether some keys may be shelved, and nothing says which any more. */
    private boolean withholdsRaises(SinkPosition position) {
        boolean predatesSink = position.refreshedAt() == 0 && position.life() < sink.createdAt();
        return shelves().areGone()
                && (predatesSink
                        || position.hadShelves()
                        || sink.shelvedAt() > Math.max(position.life(), position.refreshedAt()));
    }

    /** A refresh waits for memory, but not until its alerts lapse. */
    private boolean hasRoom(long sinceRefreshMs) {
        return !context.memory().isFull() || sinceRefreshMs > AlertsBody.LEASE_MS / 3;
    }

    /** Its shelves and its raised keys have then gone with it, and a read of the name could be of another query. */
    private boolean isDropped(long life) {
        return context.view().catalog().lives(sink.query()).stream()
                .noneMatch(each -> each.startsAt() == life && !each.isDropped());
    }

    /** A replica that answers a read may lack the orders of the open epoch. */
    private boolean isPastLastOrder(long now) {
        return context.view().catalog().lives(sink.query()).stream()
                .allMatch(life -> life.isDropped() || life.lastClosing(now) > sink.shelvedAt());
    }

    private void readShelves(long life) {
        isReadingShelves = true;
        context.alarms()
                .lookUp(
                        sink.query().key(),
                        new Lookup.Shelved(),
                        replyTo(answer -> context.queue().submit(() -> Shelves.of(answer, life), read -> {
                            shelves = read;
                            onRead.run();
                        })));
    }

    private CompletableFuture<List<ResultLine>> replyTo(Consumer<ResultLine> then) {
        return context.replyTo(lines -> then.accept(lines.get(0)), failure -> error = failure);
    }
}
