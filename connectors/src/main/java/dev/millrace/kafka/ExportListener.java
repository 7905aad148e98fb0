package dev.millrace.kafka;

import dev.millrace.client.Cursor;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Turns a subscription's lines into messages, each with the place that its query has reached once it is written. */
final class ExportListener implements SubscriptionListener {
    /** A quiet query's cursor is stored this often, so that it stays within retention. */
    private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Map<String, Place> places;
    private final Supplier<Subscription> subscription;
    private final Consumer<WindowMessages> out;
    private final Consumer<String> log;

    /**
     * The queries that have stopped and been replaced, each with its successor's start once that is known. Such a one keeps its place until
     * what is missing between the two has been told. That ends before the successor's first window, and by its start.
     */
    private final Map<String, Long> interrupted = new HashMap<>();

    private volatile boolean isStale;
    private long refreshedAtNanos = System.nanoTime();

    ExportListener(
            Map<String, Place> from,
            Supplier<Subscription> subscription,
            Consumer<WindowMessages> out,
            Consumer<String> log) {
        places = new HashMap<>(from);
        this.subscription = subscription;
        this.out = out;
        this.log = log;
    }

    @Override
    public void onWindow(Window window) {
        endInterruption(window.query(), window.end() - 1);
        put(WindowMessages.of(window, present(window.query()).afterWindow(window.end())));
    }

    @Override
    public void onLoss(String query, long from, long to) {
        endInterruption(query, to - 1);
        log.accept("Records were lost or made late, so results of " + query + " from " + from + " to " + to
                + " may be missing");
        put(WindowMessages.ofLoss(
                query, LossLines.lost(query, from, to), present(query).afterWindow(to)));
    }

    @Override
    public void onShort(String query, Notice notice) {
        if (notice.cause() == Notice.Cause.LATE) {
            tell(query, notice, present(query).afterLateNotice(notice.at()));
            return;
        }
        for (Notice news : placeOf(query).told().newsIn(notice)) {
            Place place = present(query);
            tell(query, news, place.with(place.told().plus(news)));
        }
    }

    @Override
    public void onLife(String query, long startsAt) {
        Place place = placeOf(query);
        if (!interrupted.containsKey(query)
                && place.life().isPresent()
                && startsAt < place.told().stoppedLife()) {
            // A backfilled replacement may start before a query whose stop was written. No cursor of it leads back to
            // that stop.
            places.put(
                    query,
                    place.with(new Told(Told.NOTHING.stoppedLife(), place.told().stretches())));
        }
        interrupted.computeIfPresent(query, (name, known) -> Math.min(known, startsAt));
    }

    @Override
    public void onProgress(long progress) {
        Map.copyOf(interrupted).forEach((query, startsAt) -> {
            if (progress >= startsAt) {
                endInterruption(query, startsAt);
            }
        });
        if (System.nanoTime() - refreshedAtNanos > REFRESH_NANOS) {
            refreshedAtNanos = System.nanoTime();
            for (Cursor open : subscription.get().cursors()) {
                Place place = present(open.query());
                if (!place.equals(placeOf(open.query()))) {
                    put(WindowMessages.none(open.query(), place));
                }
            }
        }
    }

    @Override
    public void onQueryEnded(String query, long endsAt) {
        endInterruption(query, endsAt);
        put(WindowMessages.none(query, present(query)));
        log.accept(query + " was dropped");
    }

    @Override
    public void onQueryReplaced(String query, long endsAt) {
        log.accept(query + " was replaced");
    }

    @Override
    public void onQueryError(String query, MillraceException error) {
        tellStop(query, error);
        SubscriptionListener.super.onQueryError(query, error);
    }

    @Override
    public void onQueryRestarted(String query, MillraceException error) {
        log.accept(query + " had stopped (" + error.getMessage() + "), and gave nothing until it was replaced");
        tellStop(query, error);
        interrupted.put(query, Long.MAX_VALUE);
    }

    @Override
    public void onStale(String reason) {
        isStale = true;
        log.accept("Results are not getting through: " + reason);
    }

    @Override
    public void onLive() {
        isStale = false;
        log.accept("Results are getting through again");
    }

    /** From any thread. */
    boolean isStale() {
        return isStale;
    }

    /** The cursor stays before the stop, so a later start meets it again. */
    private void tellStop(String query, MillraceException error) {
        Place place = present(query);
        long life = subscription.get().cursor(query).life().orElse(0);
        if (life > place.told().stoppedLife()) {
            put(WindowMessages.ofLoss(
                    query,
                    LossLines.stop(query, life, error),
                    place.with(place.told().plusStopOf(life))));
        }
    }

    private void endInterruption(String query, long atTheLatest) {
        Long startsAt = interrupted.get(query);
        if (startsAt != null) {
            onShort(query, new Notice(Notice.Cause.LOST, placeOf(query).after(), Math.min(startsAt, atTheLatest), 0));
            interrupted.remove(query);
        }
    }

    private void tell(String query, Notice notice, Place place) {
        log.accept("Results of " + query + " from " + notice.from() + " to " + notice.to() + " may be short: "
                + notice.reason() + notice.beyondSpan());
        put(WindowMessages.ofLoss(query, LossLines.notice(query, notice), place));
    }

    /** After all the lines before this one. */
    private Place present(String query) {
        Place last = placeOf(query);
        return interrupted.containsKey(query)
                ? last
                : Place.of(subscription.get().cursor(query), last.told());
    }

    private Place placeOf(String query) {
        return Objects.requireNonNull(places.get(query));
    }

    private void put(WindowMessages messages) {
        places.put(messages.query(), messages.place());
        out.accept(messages);
    }
}
