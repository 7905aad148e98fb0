package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the branches of a cohort that subscribe at one moment with one subscription. Each gets the lines that it would have got alone. */
final class SharedFeeds {
    private static final int MOST_IN_A_FEED = 2_000;
    /** A cursor that is older has stored results to read, which the newer ones need not wait for. */
    private static final long RECENT_MS = 5_000;

    /** The name is empty unless it goes alone. */
    private record Kind(Cohort cohort, boolean isRecent, String name) {}

    private final PatternAttempt whole;
    private final Gatherer<Kind, Rider> riders;

    SharedFeeds(PatternAttempt whole) {
        this.whole = whole;
        riders = new Gatherer<>(whole, MOST_IN_A_FEED, (kind, some) -> open(some));
    }

    /** Its lines begin by themselves, and a refusal is one of them. Call its methods on the loop. */
    Subscription subscribe(Branch branch, Cohort cohort, Cursor cursor, long reachedAt, Subscriber subscriber) {
        Rider rider = new Rider(branch, cursor, subscriber);
        boolean isRecent = whole.context.view().time() - reachedAt <= RECENT_MS;
        riders.add(new Kind(cohort, isRecent, branch.goesAlone ? cursor.name() : ""), rider);
        return rider;
    }

    private void open(List<Rider> some) {
        Feed feed = new Feed();
        List<Rider> namesakes = new ArrayList<>();
        for (Rider rider : some) {
            if (!rider.hasLeft && feed.byTag.putIfAbsent(rider.tag, rider) != null) {
                namesakes.add(rider);
            } else if (!rider.hasLeft) {
                rider.feed = feed;
            }
        }
        if (!feed.byTag.isEmpty()) {
            feed.open();
        }
        if (!namesakes.isEmpty()) {
            open(namesakes);
        }
    }

    /** The subscription's receipt, which waits for all that were given more than progress. */
    private static final class Receipt {
        private final Runnable sent;
        private int awaited = 1;

        Receipt(Runnable sent) {
            this.sent = sent;
        }

        void give() {
            if (--awaited == 0) {
                sent.run();
            }
        }
    }

    private static final class Rider implements Subscription {
        final Cursor cursor;
        final String tag;
        final Branch branch;
        final Subscriber subscriber;
        final List<Receipt> owed = new ArrayList<>(0);

        @Nullable
        Feed feed;

        boolean hasLeft;

        Rider(Branch branch, Cursor cursor, Subscriber subscriber) {
            this.cursor = cursor;
            this.branch = branch;
            this.subscriber = subscriber;
            tag = Cohort.tagOf(cursor.name());
        }

        void take(List<ResultLine> lines, Receipt receipt) {
            if (hasLeft) {
                return;
            } else if (!lines.stream().allMatch(ResultLine.Progress.class::isInstance)) {
                receipt.awaited++;
                owed.add(receipt);
            }
            subscriber.deliver(lines, () -> {
                if (owed.remove(receipt)) {
                    receipt.give();
                }
            });
        }

        @Override
        public void start() {}

        @Override
        public void cancel() {
            hasLeft = true;
            owed.forEach(Receipt::give);
            owed.clear();
            if (feed != null) {
                feed.onLeft(this);
            }
        }
    }

    private final class Feed implements Subscriber {
        final Map<String, Rider> byTag = new LinkedHashMap<>();
        private @Nullable Subscription subscription;
        private boolean isShared;
        /** Whose window the next rows belong to. */
        private String lastTag = "";

        void open() {
            isShared = byTag.size() > 1;
            whole.context
                    .delivery()
                    .subscribe(
                            byTag.values().stream().map(rider -> rider.cursor).toList(),
                            this,
                            whole.context.replyTo(
                                    this::start,
                                    refusal -> deliver(List.of(new ResultLine.Failed(refusal)), () -> {})));
        }

        private void start(Subscription opened) {
            subscription = opened;
            if (byTag.isEmpty()) {
                opened.cancel();
            } else {
                opened.start();
            }
        }

        void onLeft(Rider rider) {
            if (byTag.remove(rider.tag, rider) && byTag.isEmpty() && subscription != null) {
                subscription.cancel();
            }
        }

        @Override
        public boolean mayBeRefused() {
            return false;
        }

        @Override
        public void deliver(List<ResultLine> lines, Runnable sent) {
            Receipt receipt = new Receipt(sent);
            whole.contain(() -> {
                Map<Rider, List<ResultLine>> dealt = new LinkedHashMap<>();
                lines.forEach(line -> deal(line, dealt));
                dealt.forEach((rider, own) -> rider.take(own, receipt));
            });
            receipt.give();
        }

        private void deal(ResultLine line, Map<Rider, List<ResultLine>> dealt) {
            if (line instanceof ResultLine.Progress progress) {
                dealProgress(progress, dealt);
            } else if (line instanceof ResultLine.Failed failed) {
                byTag.values().forEach(rider -> add(rider, failureFor(rider, failed), dealt));
            } else if (line instanceof ResultLine.StreamNotice notice) {
                Stream<Rider> concerned = notice.queries().isEmpty()
                        ? byTag.values().stream()
                        : notice.queries().stream().flatMap(name -> Stream.ofNullable(byTag.get(Cohort.tagOf(name))));
                concerned.forEach(rider -> add(
                        rider,
                        new ResultLine.StreamNotice(notice.stream(), notice.notice(), List.of(rider.cursor.name())),
                        dealt));
            } else {
                lastTag = line.about()
                        .map(life -> Cohort.tagOf(life.name().written()))
                        .orElse(lastTag);
                Rider rider = byTag.get(lastTag);
                if (rider != null) {
                    add(rider, line, dealt);
                }
            }
        }

        private void dealProgress(ResultLine.Progress all, Map<Rider, List<ResultLine>> dealt) {
            Map<String, List<Cursor>> ahead = new HashMap<>();
            Map<String, Map<String, Long>> lives = new HashMap<>();
            all.ahead().forEach(cursor -> ahead.put(Cohort.tagOf(cursor.name()), List.of(cursor)));
            all.lives().forEach((name, life) -> lives.put(Cohort.tagOf(name), Map.of(name, life)));
            byTag.forEach((tag, rider) -> add(
                    rider,
                    new ResultLine.Progress(
                            all.time(),
                            all.logTime(),
                            ahead.getOrDefault(tag, List.of()),
                            List.of(),
                            all.notices(),
                            lives.getOrDefault(tag, Map.of()),
                            all.witness()),
                    dealt));
        }

        /** It must not take another's lost results for its own. */
        private ResultLine failureFor(Rider rider, ResultLine.Failed failed) {
            if (!isShared || failed.error().code().retryable()) {
                return failed;
            }
            rider.branch.goesAlone = true;
            return new ResultLine.Failed(
                    new MillraceException(ErrorCode.UNAVAILABLE, "it shared a subscription that has ended"));
        }

        private static void add(Rider rider, ResultLine line, Map<Rider, List<ResultLine>> dealt) {
            if (!PatternNotices.isNotice(line) || rider.branch.hearsNotices()) {
                dealt.computeIfAbsent(rider, any -> new ArrayList<>(1)).add(line);
            }
        }
    }
}
