package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the sequencer when this node holds up rows of a stream, so that they do not become late or raise an alarm unmarked. It goes by
 * each request's outcome, and knows nothing of the rules that refuse one.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure goes to whoever holds the reply.
public final class HoldUps {
    private static final long CHECK_GAP_MS = 50;
    private static final long TELLING_GAP_MS = 250;

    /** A large body takes its own time to read, which is no stall. */
    private static final long BYTES_IN_A_MS = 8 << 10;

    /** What a sign is about, and whether it is of a stall. */
    private record Topic(@Nullable Integer streamId, boolean isStall) {}

    private static final class Unanswered {
        final @Nullable Integer streamId;
        final @Nullable ProducerNumber number;
        final long sinceMs;
        final long patienceMs;
        final long stallMs;
        final boolean isDerived;
        boolean isOver;

        Unanswered(
                @Nullable StreamInfo stream,
                @Nullable ProducerNumber number,
                long sinceMs,
                long patienceMs,
                long bodyBytes) {
            this.number = number;
            stallMs = Patience.STALL_MS + bodyBytes / BYTES_IN_A_MS;
            streamId = stream == null ? null : stream.id();
            isDerived = stream != null && stream.schema().isDerived();
            this.sinceMs = sinceMs;
            this.patienceMs = patienceMs;
        }

        long overdueMsAt(long nowMs) {
            return Patience.STALL_MS - Patience.LEAST_MS + nowMs - sinceMs - stallMs;
        }
    }

    private final Loop loop;
    private final Clock clock;
    private final Ticks ticks;
    private final TimedProducers producers;

    /** Oldest first. One that is answered out of turn leaves once it is first, or at the next check. */
    private final Deque<Unanswered> unanswered = new ArrayDeque<>();

    /** How far the sequencer has been asked to wait. Never iterated. */
    private final Map<Topic, Long> toldThroughMs = new HashMap<>();

    /** The streams that this node's requests have named only in their bodies, as line protocol's do. */
    private final Set<Integer> namedInBodies = new TreeSet<>();

    /** When each sign that has no outcome yet was submitted, oldest first. */
    private final Deque<Long> signsUnderWay = new ArrayDeque<>();

    private boolean isLookingUp;

    private long checkedAtMs;

    /** When the loop's timers last ran on time. Whatever came since may have waited unseen from then. */
    private long promptAtMs;

    HoldUps(Environment environment, Ticks ticks) {
        loop = environment.loop();
        clock = environment.clock();
        this.ticks = ticks;
        producers = new TimedProducers(clock, ticks.view());
        checkedAtMs = promptAtMs = clock.steadyMs();
        loop.every(CHECK_GAP_MS, this::check);
    }

    public TimedProducers producers() {
        return producers;
    }

    /** The node takes no more requests. Rows that it cannot see may then be waiting for it, until the future says that its producers have left. */
    public void onPortClosed(CompletableFuture<?> producersLeft) {
        Member self = ticks.self();
        if (self != null
                && (ticks.view().mayBeSentRows(self)
                        || !producers.newcomers(self).isEmpty())) {
            watch(null, null, 0, producersLeft);
        }
    }

    /** Follows a step that a protocol takes with rows in hand. Without a name, they may be for any stream. */
    public void watchStep(@Nullable String streamName, CompletableFuture<?> step) {
        StreamInfo stream = streamName == null ? null : ticks.view().catalog().findStream(streamName);
        if (stream != null) {
            step.thenRun(() -> namedInBodies.add(stream.id()));
        }
        watch(streamName, null, 0, step);
    }

    /** Follows a client's request to its reply, which must be completed on the loop. */
    public void watch(
            @Nullable String streamName, @Nullable ProducerNumber number, long bodyBytes, CompletableFuture<?> reply) {
        StreamInfo stream = streamName == null ? null : ticks.view().catalog().findStream(streamName);
        if (streamName != null && !mayExist(stream)) {
            watchLookUp(streamName, number, bodyBytes, reply);
            return;
        }
        long nowMs = clock.steadyMs();
        Unanswered request = new Unanswered(
                stream,
                number,
                isPromptSince(promptAtMs, nowMs) ? nowMs : promptAtMs,
                streamName == null ? Patience.leastIn(ticks.view().catalog()) : Patience.of(stream),
                bodyBytes);
        unanswered.add(request);
        loop.whenDone(reply, (done, failure) -> {
            request.isOver = true;
            while (!unanswered.isEmpty() && unanswered.element().isOver) {
                unanswered.remove();
            }
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (cause instanceof MillraceException refusal && isOurDoing(refusal.code())) {
                onRefusal(request.streamId, refusal);
            }
        });
    }

    /**
     * For this node's reports, which leave even when its signs cannot: it has yet to see its own start, its view is too old to name the
     * right stream, or a sign has had no receipt. How long rows have then been held up, or 0.
     */
    public long untoldMs() {
        long nowMs = clock.steadyMs();
        boolean isOutOfTouch = ticks.self() == null || ticks.silenceMs() > Patience.STALL_MS;
        if (!signsUnderWay.isEmpty() && nowMs - signsUnderWay.element() > Patience.STALL_MS) {
            return Math.max(Patience.MOST_MS + 1, nowMs - signsUnderWay.element());
        }
        long sinceMs = Math.min(
                signsUnderWay.isEmpty() ? Long.MAX_VALUE : signsUnderWay.element(),
                unanswered.isEmpty() ? Long.MAX_VALUE : unanswered.element().sinceMs);
        return isOutOfTouch && sinceMs <= nowMs ? Math.max(1, nowMs - sinceMs) : 0;
    }

    /** The stream's hold has just saved a request from being late, so more may follow. */
    void onCatchingUp(int streamId) {
        tell(new Topic(streamId, false), 0);
    }

    /** A node that has yet to join cannot tell which stream a name means. */
    private boolean mayExist(@Nullable StreamInfo stream) {
        return stream != null || ticks.self() == null;
    }

    /** The name may be newer than the view. Only the wait to find out counts, so that a wrong name marks nothing in a healthy cluster. */
    private void watchLookUp(
            String streamName, @Nullable ProducerNumber number, long bodyBytes, CompletableFuture<?> reply) {
        if (isLookingUp) {
            return;
        }
        isLookingUp = true;
        CompletableFuture<Boolean> fresh = new CompletableFuture<>();
        watch(null, null, 0, fresh);
        loop.whenDone(fresh, (done, failure) -> {
            isLookingUp = false;
            if (ticks.view().catalog().findStream(streamName) != null) {
                watch(streamName, number, bodyBytes, reply);
            }
        });
        ticks.afterFreshTick(() -> fresh.complete(true), fresh::completeExceptionally);
    }

    private void onRefusal(@Nullable Integer streamId, MillraceException refusal) {
        if (streamId == null && refusal.code().httpStatus() == 429 && !namedInBodies.isEmpty()) {
            // One such producer that sends too much must not mark the streams that none writes to.
            namedInBodies.forEach(each -> tell(new Topic(each, true), refusal.retryAfterMs()));
        } else {
            tell(new Topic(streamId, true), refusal.retryAfterMs());
        }
    }

    private static boolean isOurDoing(ErrorCode code) {
        return code.httpStatus() == 429 || code.httpStatus() == 503;
    }

    private static boolean isPromptSince(long sinceMs, long nowMs) {
        return nowMs - sinceMs <= 2 * CHECK_GAP_MS;
    }

    /** Stalls that each are too short to notice add up, unless the loop keeps time between them. */
    private void check() {
        long nowMs = clock.steadyMs();
        if (nowMs - promptAtMs > Patience.STALL_MS + CHECK_GAP_MS && ticks.self() != null) {
            tellOfWait(new Topic(null, true), nowMs - promptAtMs);
        }
        long stoodMs = nowMs - checkedAtMs - CHECK_GAP_MS;
        promptAtMs = isPromptSince(checkedAtMs, nowMs) ? nowMs : promptAtMs;
        checkedAtMs = nowMs;
        unanswered.removeIf(request -> request.isOver);
        unanswered.stream()
                .takeWhile(request -> nowMs - request.sinceMs > Patience.LEAST_MS)
                .filter(request -> nowMs - request.sinceMs > Math.min(request.patienceMs, request.stallMs))
                .toList()
                .forEach(request -> tellOfWait(
                        new Topic(request.streamId, nowMs - request.sinceMs > request.stallMs),
                        nowMs - request.sinceMs));
        // After a pause that only rows would make a stall, it must first read its sockets.
        if (stoodMs <= Patience.LEAST_MS || !Patience.excuses(ticks.view(), stoodMs)) {
            vouch(nowMs);
        }
    }

    /** A wait that names no stream does not show that there are rows. */
    private void tellOfWait(Topic topic, long waitMs) {
        tell(topic.streamId == null && Patience.excuses(ticks.view(), waitMs) ? new Topic(null, false) : topic, 0);
    }

    private void vouch(long nowMs) {
        Member self = ticks.self();
        if (self == null) {
            return;
        }
        List<Unanswered> overdue = unanswered.stream()
                .takeWhile(request -> nowMs - request.sinceMs > Patience.LEAST_MS)
                .filter(request -> !request.isDerived && !isMarked(request.streamId))
                .toList();
        long[] waiting = LongStream.concat(
                        producers.withUnknownStreams(),
                        overdue.stream().mapToLong(request -> Sender.producerOf(request.number)))
                .distinct()
                .limit(ticks.view().follows(Edition.EIGHTH) ? 1 : Long.MAX_VALUE)
                .toArray();
        List<Sender> newcomers = producers.newcomers(self);
        if (waiting.length > 0 || !newcomers.isEmpty() || ticks.view().mayBeSentRows(self)) {
            long overdueMs = overdue.stream()
                    .mapToLong(request -> request.overdueMsAt(nowMs))
                    .reduce(0, Math::max);
            ticks.vouch(new Vouch(self.id(), overdueMs, waiting, newcomers));
        }
    }

    /** Nothing need then wait for its requests, so a stream that is being refused holds up no other's results. */
    private boolean isMarked(@Nullable Integer streamId) {
        return streamId != null
                && ticks.view().spells(streamId).delayedBefore() > ticks.view().time();
    }

    private void tell(Topic topic, long retryAfterMs) {
        long nowMs = clock.steadyMs();
        long throughMs = nowMs + retryAfterMs;
        Long told = toldThroughMs.get(topic);
        if (told == null || throughMs >= told + TELLING_GAP_MS) {
            toldThroughMs.put(topic, throughMs);
            Submission.HeldUp sign = new Submission.HeldUp(topic.streamId, retryAfterMs);
            signsUnderWay.add(nowMs);
            ticks.submit(topic.isStall ? new Submission.Stalled(sign) : sign, outcome -> signsUnderWay.remove(nowMs));
        }
    }
}
