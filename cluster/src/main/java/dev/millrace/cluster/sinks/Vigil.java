package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.wire.Bytes;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One round of what a sink to Alertmanager sends while its alarm is stopped. Nothing says any more which keys are raised, and silence
 * would end in an all-clear. So it repeats the notice of the stop, and whatever fires: what this node has fired, and what Alertmanager lists.
 */
final class Vigil implements Poster.Owner {
    private final SinkHost.Context context;
    private final Sink sink;
    private final Tenure tenure;
    private final Change.QueryStopped stop;
    private final AlertTerms terms;
    private final Berth.Sender poster;
    /** Only the sinks' queue takes from it. */
    private final Strays firing;

    private long heldBytes;

    private Vigil(SinkHost.Context context, Sink sink, Tenure tenure, Change.QueryStopped stop) {
        this.context = context;
        this.sink = sink;
        this.tenure = tenure;
        this.stop = stop;
        terms = context.termsOf(sink);
        poster = context.berth().newSender(context, sink, tenure, this);
        firing = Objects.requireNonNullElseGet(
                tenure.takeStrays(),
                () -> Strays.none(terms.seal(), context.memory().limitBytes()));
        tenure.dueSeals = new long[0];
    }

    static void beginIfDue(SinkHost.Context context, Sink sink, Tenure tenure) {
        if (context.view().time() >= tenure.nextVigilAt && context.keepsAlertsFiring()) {
            stopOf(sink, context.view().catalog()).ifPresent(stop -> new Vigil(context, sink, tenure, stop).begin());
        }
    }

    static boolean isKeptFor(Sink sink, Catalog catalog) {
        return stopOf(sink, catalog).isPresent();
    }

    /** Of the alarm whose end the sink has come to, until that is dropped or started again. */
    private static Optional<Change.QueryStopped> stopOf(Sink sink, Catalog catalog) {
        if (!sink.givesAlerts()
                || sink.paused()
                || sink.target().lacksSecret()
                || !sink.position().isOver()) {
            return Optional.empty();
        }
        return catalog.lives(sink.query()).stream()
                .filter(life -> life.startsAt() == sink.position().life() && !life.isDropped())
                .flatMap(life -> Stream.ofNullable(catalog.stop(life.id())))
                .findAny();
    }

    private void begin() {
        tenure.nextVigilAt = Long.MAX_VALUE;
        CompletableFuture<?> list = context.berth().asksReceiver()
                ? context.receivers().listAlerts(sink.target(), terms.seal().filter(), firing::read)
                : CompletableFuture.allOf();
        context.loop()
                .whenDone(
                        list,
                        (listed, never) -> context.loop()
                                .execute(() -> context.queue().run(this::gather, () -> ifStillOn(() -> send(true)))));
    }

    private void gather() {
        firing.endList();
        tenure.firing.settle(false);
        tenure.firing
                .labelsUnder(sink.query())
                .takeWhile(any -> !firing.isFull())
                .forEach(firing::add);
    }

    private void send(boolean isFirst) {
        hold(firing.heldBytes());
        long now = context.view().time();
        context.queue().submit(() -> nextPiece(isFirst, now), body -> ifStillOn(() -> post(body)));
    }

    private Bytes nextPiece(boolean isFirst, long now) {
        AlertsBody body = new AlertsBody(now, terms);
        if (isFirst) {
            body.addAside(body.noticeOfStop(sink.query(), stop.stop().message()));
        }
        while (!firing.isEmpty() && body.length() < context.memory().fit(ParcelCutter.GATHERED_BYTES)) {
            body.addUnknown(firing.next(), stop.time());
        }
        return body.finish();
    }

    private void post(Bytes body) {
        if (tenure.isPosting()) {
            close();
            return;
        }
        poster.post(sink.progress().movedAt(), body, () -> {
            if (firing.isEmpty()) {
                close();
                tenure.nextVigilAt = context.view().time() + Refresh.EVERY_MS;
            } else {
                send(false);
            }
        });
    }

    @Override
    public void ifStillOn(Runnable step) {
        Sink now = context.berth().current(sink);
        if (now != null
                && now.turn() == sink.turn()
                && now.target().equals(sink.target())
                && stopOf(now, context.view().catalog()).equals(Optional.of(stop))) {
            step.run();
        } else {
            close();
        }
    }

    @Override
    public void onUnanswered() {
        tenure.hasNewDoubt = true;
    }

    /** Another node may reach the receiver. */
    @Override
    public void onGivenUp(String cause) {
        context.berth()
                .fail(new Submission.FailSink(sink.name(), sink.progress().movedAt(), sink.turn(), cause), this::close);
    }

    @Override
    public void close() {
        hold(0);
        tenure.nextVigilAt = 0;
    }

    private void hold(long bytes) {
        context.memory().take(bytes - heldBytes);
        heldBytes = bytes;
    }
}
