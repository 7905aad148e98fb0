package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Tells the sequencer when this node holds up rows of a stream, so that they do not become late or raise an alarm unmarked. It goes by
 * each request's outcome, and knows nothing of the rules that refuse one.
 */
public final class HoldUps {
    /** A producer that is less far behind catches up in the time that retries get, or else is merely a straggler. */
    static final long BACKLOG_MS = 2_000;

    private static final long CHECK_GAP_MS = 50;
    private static final long TELLING_GAP_MS = 250;

    private static final class Unanswered {
        final @Nullable Integer streamId;
        final long sinceMs;
        final long patienceMs;

        Unanswered(@Nullable StreamInfo stream, long sinceMs, long patienceMs) {
            streamId = stream == null ? null : stream.id();
            this.sinceMs = sinceMs;
            this.patienceMs = patienceMs;
        }
    }

    private final Loop loop;
    private final Clock clock;
    private final Ticks ticks;

    /** Oldest first. */
    private final Set<Unanswered> unanswered = new LinkedHashSet<>();

    /** By stream, how far the sequencer has been asked to wait. Never iterated. */
    private final Map<@Nullable Integer, Long> toldThroughMs = new HashMap<>();

    private boolean checking;

    HoldUps(Environment environment, Ticks ticks) {
        loop = environment.loop();
        clock = environment.clock();
        this.ticks = ticks;
    }

    /** Follows a client's request to its reply, which must be completed on the loop. Without a name, it may be for any stream. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failure goes to whoever holds the reply.
    public void watch(@Nullable String streamName, CompletableFuture<?> reply) {
        StreamInfo stream = streamName == null ? null : ticks.view().catalog().findStream(streamName);
        if (streamName != null && !mayExist(stream)) {
            return;
        }
        Unanswered request = new Unanswered(
                stream,
                clock.steadyMs(),
                streamName == null ? Patience.leastIn(ticks.view().catalog()) : Patience.of(stream));
        unanswered.add(request);
        checkLater();
        reply.whenComplete((done, failure) -> {
            unanswered.remove(request);
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (cause instanceof MillraceException refusal && isOurDoing(refusal.code())) {
                tell(request.streamId, refusal.retryAfterMs());
            }
        });
    }

    /** A request has landed that only a hold kept from being late, so its producer has more to catch up with. */
    void onCatchingUp(int streamId) {
        tell(streamId, 0);
    }

    /** A node that has yet to join cannot tell which stream a name means. */
    private boolean mayExist(@Nullable StreamInfo stream) {
        return stream != null || ticks.self() == null;
    }

    private static boolean isOurDoing(ErrorCode code) {
        return code.httpStatus() == 429 || code.httpStatus() == 503;
    }

    private void checkLater() {
        if (!checking && !unanswered.isEmpty()) {
            checking = true;
            loop.schedule(CHECK_GAP_MS, this::check);
        }
    }

    private void check() {
        checking = false;
        long nowMs = clock.steadyMs();
        unanswered.stream()
                .takeWhile(request -> nowMs - request.sinceMs > Patience.LEAST_MS)
                .filter(request -> nowMs - request.sinceMs > request.patienceMs)
                .toList()
                .forEach(request -> tell(request.streamId, 0));
        checkLater();
    }

    private void tell(@Nullable Integer streamId, long retryAfterMs) {
        long throughMs = clock.steadyMs() + retryAfterMs;
        Long told = toldThroughMs.get(streamId);
        if (told == null || throughMs >= told + TELLING_GAP_MS) {
            toldThroughMs.put(streamId, throughMs);
            ticks.submit(new Submission.HeldUp(streamId, retryAfterMs), outcome -> {});
        }
    }
}
