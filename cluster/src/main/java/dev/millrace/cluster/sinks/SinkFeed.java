package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.records.Name;
import dev.millrace.records.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A sink's subscription. Lines wait here until they are taken, and the subscription sends few more meanwhile. */
final class SinkFeed implements Subscriber {
    private final Runnable onLines;
    private final List<ResultLine> waiting = new ArrayList<>();
    private final List<Runnable> waitingReceipts = new ArrayList<>();
    private final List<Runnable> takenReceipts = new ArrayList<>();
    private @Nullable Subscription subscription;
    private Predicate<Notice> isOld = notice -> false;
    private boolean closed;

    SinkFeed(Runnable onLines) {
        this.onLines = onLines;
    }

    /** A refusal comes as a {@link ResultLine.Failed}. */
    void open(SinkHost.Context context, Sink sink, SinkPosition from) {
        if (from.noticesAfter() > 0
                && from.noticesAfter() < sink.createdAt()
                && context.view().sinks().beganBefore(sink, from.life())) {
            // It was cut off among the notices from before it was created, of which it is owed only those that concern
            // its windows.
            long stamp = earliestStampOf(sink, context.view());
            isOld = notice -> notice.at() <= sink.createdAt() && !notice.onward() && notice.to() <= stamp;
        }
        open(context, sink.query(), from);
    }

    /** The same, with every notice. */
    void open(SinkHost.Context context, Name query, SinkPosition from) {
        Cursor cursor = new Cursor(query.key(), from.after())
                .withNoticesAfter(from.noticesAfter() == 0 ? null : from.noticesAfter())
                .withLife(from.life());
        context.berth()
                .subscribe(
                        cursor,
                        from.logTime(),
                        this,
                        context.replyTo(
                                this::start, refusal -> deliver(List.of(new ResultLine.Failed(refusal)), () -> {})));
    }

    private static long earliestStampOf(Sink sink, ClusterView view) {
        return Stream.concat(
                        view.catalog().lives(sink.query()).stream(),
                        Stream.ofNullable(view.catalog().understudy(sink.query())))
                .filter(life -> life.startsAt() <= sink.createdAt() && sink.createdAt() <= life.endsAt())
                .mapToLong(life -> life.isUnderstudy()
                        ? life.completeFrom()
                        : Lives.firstStampOf(life, life.clock().endAt(sink.createdAt(), view)))
                .min()
                .orElse(0);
    }

    private void start(Subscription opened) {
        subscription = opened;
        if (closed) {
            opened.cancel();
        } else {
            opened.start();
        }
    }

    @Override
    public void deliver(List<ResultLine> lines, Runnable sent) {
        lines.stream()
                .filter(line -> !(line instanceof ResultLine.QueryNotice late && isOld.test(late.notice())))
                .forEach(waiting::add);
        waitingReceipts.add(sent);
        onLines.run();
    }

    @Override
    public boolean mayBeRefused() {
        return false;
    }

    boolean hasLines() {
        return !waiting.isEmpty();
    }

    List<ResultLine> take() {
        List<ResultLine> lines = List.copyOf(waiting);
        waiting.clear();
        takenReceipts.addAll(waitingReceipts);
        waitingReceipts.clear();
        return lines;
    }

    /** The lines that were taken are no longer in memory. */
    void askForMore() {
        takenReceipts.forEach(Runnable::run);
        takenReceipts.clear();
    }

    void close() {
        closed = true;
        if (subscription != null) {
            subscription.cancel();
        }
    }
}
