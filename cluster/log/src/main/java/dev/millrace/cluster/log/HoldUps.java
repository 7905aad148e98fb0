package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Slowest;
import dev.millrace.cluster.ticks.NodeReport.Sighting;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.records.Ack;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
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

    private static final long[] SOME = {Sender.UNNAMED};
    private static final long[] NONE = {};

    private static final int MOST_NAMES = 64;

    /** A stream's flag of {@link Change.StampedOnArrival} is renewed so often. */
    private static final long STAMPS_TOLD_EVERY_MS = 30_000;

    /**
     * Whose rows a wait holds up.
     *
     * @param name only for rows that came before this node was admitted, when its view could not be trusted with that
     */
    private record Scope(
            @Nullable Integer streamId, @Nullable String name, boolean isUnseen) {
        /** Rows are in hand, but their stream is not known. */
        static final Scope ANY = new Scope(null, null, false);

        /** No rows are in hand, but some may be waiting unread, for the streams that this node serves. */
        static final Scope UNSEEN = new Scope(null, null, true);

        static Scope of(int streamId) {
            return new Scope(streamId, null, false);
        }
    }

    /** What a sign is about, and whether it is of a stall. */
    private record Topic(Scope scope, boolean isStall) {}

    private record Sign(Scope scope, boolean isStall, long madeAtMs, long retryAfterMs) {}

    private static final class Unanswered {
        final Scope scope;
        final long sinceMs;
        final long patienceMs;
        final long stallMs;
        final boolean isDerived;

        @Nullable
        ProducerNumber number;

        @Nullable
        String streamName;

        /** It may have lain unread since then. */
        long sentAtMs;

        /** Its wait is a sign only from then on. */
        long countsFromMs;

        boolean isWaitNoted;
        boolean isOver;

        Unanswered(Scope scope, boolean isDerived, long sinceMs, long patienceMs, long bodyBytes) {
            this.scope = scope;
            this.isDerived = isDerived;
            this.sinceMs = sinceMs;
            countsFromMs = sinceMs;
            this.patienceMs = patienceMs;
            stallMs = Patience.STALL_MS + bodyBytes / BYTES_IN_A_MS;
        }

        /** Whether it may be a stale copy, whose wait the voters judge by its number, and the refusal adds nothing to that wait. */
        boolean isLeftToVoters(MillraceException refusal) {
            return countsFromMs > sinceMs && refusal.retryAfterMs() == 0;
        }

        long overdueMsAt(long nowMs) {
            return Patience.STALL_MS - Patience.LEAST_MS + nowMs - sinceMs - stallMs;
        }
    }

    private final Loop loop;
    private final Clock clock;
    private final Ticks ticks;
    private final TimedProducers producers;
    private final UnmarkedWaits unmarked;
    private final OwnPauses pauses;
    private final Slowest slowest;

    /** Oldest first. One that is answered out of turn leaves once it is first, or at the next check. */
    private final Deque<Unanswered> unanswered = new ArrayDeque<>();

    /** How far the sequencer has been asked to wait. Never iterated. */
    private final Map<Topic, Long> toldThroughMs = new HashMap<>();

    /** The streams that this node's requests have named only in their bodies, as line protocol's do. */
    private final Set<Integer> namedInBodies = new TreeSet<>();

    /** Those that have no outcome yet, oldest first. */
    private final Deque<Sign> signsUnderWay = new ArrayDeque<>();

    private final Set<String> namesBeforeAdmission = new HashSet<>();
    private final Set<Integer> stampsBeingTold = new HashSet<>();
    private boolean isLookingUp;

    /** The leader then waits for the next vouch, even from a node that serves nobody. */
    private boolean hasVouchedForRequests;

    private long checkedAtMs;

    /** When the loop's timers last ran on time. Whatever came since may have waited unseen from then. */
    private long promptAtMs;

    HoldUps(Environment environment, Ticks ticks) {
        loop = environment.loop();
        clock = environment.clock();
        this.ticks = ticks;
        producers = new TimedProducers(clock, ticks, this::announce);
        pauses = new OwnPauses(clock);
        slowest = environment.timings().slowest();
        unmarked = new UnmarkedWaits(clock, ticks);
        checkedAtMs = promptAtMs = clock.steadyMs();
        loop.every(CHECK_GAP_MS, this::check);
    }

    public OwnPauses pauses() {
        return pauses;
    }

    public TimedProducers producers() {
        return producers;
    }

    /** The leader hears of a new producer before it hears of its rows. */
    private void announce(Sender newcomer) {
        Member self = ticks.self();
        if (self != null && !ticks.view().sendersOf(self).contains(newcomer)) {
            ticks.vouch(new Vouch(self.id(), overdueMsAt(clock.steadyMs()), NONE, List.of(newcomer)));
        }
    }

    /** For each request that comes straight from a client. One that lay unread makes this node serve its producer only if it is no copy. */
    public void onRequest(String streamName, @Nullable ProducerNumber number) {
        producers.note(streamName, number, staleMsOf(number));
    }

    private long staleMsOf(@Nullable ProducerNumber number) {
        long unreadMs = clock.steadyMs() - unmarked.earliestSendingOf(arrivalMs());
        return unreadMs > Patience.STALL_MS && mayBeStaleCopy(number) ? unreadMs : 0;
    }

    /** For a request that gets no further. If that is the cluster's doing, this node serves its producer all the same. */
    public void onRefusedAtTheDoor(String streamName, @Nullable ProducerNumber number, Throwable failure) {
        if (ourRefusalIn(failure) != null) {
            producers.note(streamName, number, staleMsOf(number));
        }
        watch(streamName, number, 0, CompletableFuture.failedFuture(failure));
    }

    /** For rows that have waited so long at their writer. They may be the backlog of the stream's last delay. */
    public void noteAge(String streamName, long ageMs) {
        ClusterView view = ticks.view();
        StreamInfo stream = view.catalog().findStream(streamName);
        if (stream != null) {
            long from = view.shortfalls()
                    .backlogFrom(stream.id(), view.time() - ageMs)
                    .orElse(view.time());
            if (view.time() - from > Patience.STALL_MS) {
                unmarked.add(stream.id(), null, clock.steadyMs() - (view.time() - from));
                unmarked.tell();
            }
        }
    }

    /** For a request whose body has taken so long to come. It has waited for as long as this node read nothing, before its head or since. */
    public void noteUpload(String streamName, @Nullable ProducerNumber number, long tookMs) {
        StreamInfo stream = ticks.view().catalog().findStream(streamName);
        OptionalLong unreadFromMs = unmarked.unreadFromSince(clock.steadyMs() - tookMs);
        if (stream != null && !stream.schema().isDerived() && unreadFromMs.isPresent()) {
            unmarked.add(stream.id(), number, unreadFromMs.getAsLong());
            unmarked.tell();
        }
    }

    /** For rows that this node has stamped itself, with their time of arrival. */
    public void noteArrivalStamps(String streamName) {
        ClusterView view = ticks.view();
        StreamInfo stream = view.catalog().findStream(streamName);
        if (stream == null
                || stream.schema().watermark() == null
                || !view.follows(Level10.ALL_THAT_A_DELAY_MAY_CHANGE_IS_TOLD)) {
            return;
        }
        Change.StampedOnArrival last = view.spells(stream.id()).stampedOnArrival();
        if ((last == null || view.time() - last.at() > STAMPS_TOLD_EVERY_MS) && stampsBeingTold.add(stream.id())) {
            ticks.submit(new Submission.StampsOnArrival(stream.id()), outcome -> stampsBeingTold.remove(stream.id()));
        }
    }

    /** A connection was closed unread for want of room. It may have been that of any producer which this node serves. */
    public void onShutOut() {
        if (mayHoldRows()) {
            tell(new Topic(Scope.UNSEEN, true), 0);
        }
    }

    /** The node takes no more requests. Rows that it cannot see may then be waiting for it, until the future says that its producers have left. */
    public void onPortClosed(CompletableFuture<?> producersLeft) {
        watchUnseen(producersLeft);
    }

    /** Follows something that waits as long as a request would that nobody has read yet. */
    public void watchUnseen(CompletableFuture<?> standIn) {
        long sinceMs = arrivalMs();
        loop.whenDone(standIn, (done, failure) -> unmarked.noteUnreadFrom(sinceMs));
        if (mayHoldRows()) {
            follow(
                    new Unanswered(
                            Scope.UNSEEN,
                            false,
                            sinceMs,
                            Patience.leastIn(ticks.view().catalog()),
                            0),
                    standIn);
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
        long patienceMs = streamName == null ? Patience.leastIn(ticks.view().catalog()) : Patience.of(stream);
        boolean isDerived = stream != null && stream.schema().isDerived();
        Unanswered request = new Unanswered(scopeOf(streamName, stream), isDerived, arrivalMs(), patienceMs, bodyBytes);
        request.number = number;
        request.streamName = streamName;
        request.sentAtMs = unmarked.earliestSendingOf(request.sinceMs);
        if (clock.steadyMs() - request.sentAtMs > request.stallMs) {
            noteWait(request);
            loop.execute(unmarked::tell);
        }
        if (clock.steadyMs() - request.sinceMs > request.stallMs) {
            leaveToVoters(request);
        }
        follow(request, reply);
    }

    private Scope scopeOf(@Nullable String name, @Nullable StreamInfo stream) {
        if (name != null
                && ticks.self() == null
                && (namesBeforeAdmission.contains(name) || namesBeforeAdmission.size() < MOST_NAMES)) {
            namesBeforeAdmission.add(name);
            return new Scope(stream == null ? null : stream.id(), name, false);
        }
        return stream == null ? Scope.ANY : Scope.of(stream.id());
    }

    /** For the reports of a node that has yet to be admitted: the streams whose rows wait in it. It is empty if some may be for any. */
    public List<Sighting> namedBeforeAdmission() {
        List<Scope> scopes = Stream.concat(
                        signsUnderWay.stream().map(Sign::scope),
                        unanswered.stream().map(request -> request.scope))
                .distinct()
                .toList();
        return scopes.stream().anyMatch(scope -> scope.name == null)
                ? List.of()
                : scopes.stream()
                        .map(scope -> new Sighting(Sender.ofName(Objects.requireNonNull(scope.name)), 0, true))
                        .toList();
    }

    /** A sign that has only a name waits for this node's admission, for as long as a submission would. */
    private void reviewNamedSigns(long nowMs) {
        boolean isAdmitted = ticks.self() != null;
        List<Sign> due = signsUnderWay.stream()
                .filter(sign ->
                        sign.scope.name != null && (isAdmitted || nowMs - sign.madeAtMs > Ticks.SUBMIT_WITHIN_MS))
                .toList();
        signsUnderWay.removeAll(due);
        if (isAdmitted) {
            due.forEach(sign -> tell(new Topic(sign.scope, sign.isStall), sign.retryAfterMs));
            namesBeforeAdmission.clear();
        }
    }

    /** For a request that has waited through this node's own stall. The voters get its number with the wait, and mark the windows unless it is a copy. */
    private void leaveToVoters(Unanswered request) {
        if (mayBeStaleCopy(request.number)) {
            noteWait(request);
            request.countsFromMs = request.isWaitNoted ? clock.steadyMs() : request.countsFromMs;
        }
    }

    private void noteLateAck(Unanswered request) {
        if (request.streamName != null
                && request.number != null
                && request.number.goesByNumber()
                && !request.number.statesEnd()) {
            producers.noteAsNew(request.streamName, request.number);
        }
    }

    private boolean hasJustStoodStill(long nowMs) {
        return nowMs - checkedAtMs > Patience.STALL_MS + CHECK_GAP_MS;
    }

    private boolean mayBeStaleCopy(@Nullable ProducerNumber number) {
        return number != null && number.goesByNumber() && ticks.view().waitsOnlyForServingNodes();
    }

    private void noteWait(Unanswered request) {
        Integer streamId = request.scope.streamId;
        if (streamId != null && !request.isDerived && !request.isWaitNoted) {
            request.isWaitNoted = true;
            unmarked.add(streamId, request.number, request.sentAtMs);
        }
    }

    private long arrivalMs() {
        long nowMs = clock.steadyMs();
        return isPromptSince(promptAtMs, nowMs) ? nowMs : promptAtMs;
    }

    private void follow(Unanswered request, CompletableFuture<?> reply) {
        unanswered.add(request);
        loop.whenDone(reply, (done, failure) -> {
            request.isOver = true;
            while (!unanswered.isEmpty() && unanswered.element().isOver) {
                unanswered.remove();
            }
            if (done instanceof Ack ack
                    && !ack.duplicate()
                    && clock.steadyMs() - request.sentAtMs > Patience.STALL_MS) {
                noteLateAck(request);
            }
            MillraceException refusal = ourRefusalIn(failure);
            if (refusal != null && hasJustStoodStill(clock.steadyMs())) {
                leaveToVoters(request);
            }
            if (refusal != null && !request.isLeftToVoters(refusal)) {
                onRefusal(request.scope, refusal);
                noteWait(request);
            }
        });
    }

    /**
     * For this node's reports, which leave even when its signs cannot: it has yet to see its own start, its view is too old to name the
     * right stream, or a sign has had no receipt. How long rows have then been held up, or 0.
     */
    public long untoldMs() {
        long nowMs = clock.steadyMs();
        long signAtMs = signsUnderWay.isEmpty() ? Long.MAX_VALUE : signsUnderWay.element().madeAtMs;
        if (signAtMs < nowMs - Patience.STALL_MS || hasStallForReports()) {
            return Math.max(Patience.MOST_MS + 1, nowMs - signAtMs);
        }
        long sinceMs = Math.min(signAtMs, unanswered.isEmpty() ? Long.MAX_VALUE : unanswered.element().sinceMs);
        return isOutOfTouch() && sinceMs <= nowMs ? Math.max(1, nowMs - sinceMs) : 0;
    }

    private boolean isOutOfTouch() {
        return ticks.self() == null || ticks.silenceMs() > Patience.STALL_MS;
    }

    /** A refusal is a stall however new it is, and its rows may have little time left. */
    private boolean hasStallForReports() {
        return isOutOfTouch() && signsUnderWay.stream().anyMatch(Sign::isStall);
    }

    /** The stream's hold has just saved a request from being late, so more may follow. */
    void onCatchingUp(int streamId) {
        tell(new Topic(Scope.of(streamId), false), 0);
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

    private void onRefusal(Scope scope, MillraceException refusal) {
        if (scope.equals(Scope.ANY) && refusal.code().httpStatus() == 429 && !namedInBodies.isEmpty()) {
            // One such producer that sends too much must not mark the streams that none writes to.
            namedInBodies.forEach(each -> tell(new Topic(Scope.of(each), true), refusal.retryAfterMs()));
        } else {
            tell(new Topic(scope, true), refusal.retryAfterMs());
        }
    }

    /** Null unless the failure is the cluster's doing. */
    private static @Nullable MillraceException ourRefusalIn(@Nullable Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof MillraceException refusal
                        && (refusal.code().httpStatus() == 429 || refusal.code().httpStatus() == 503)
                ? refusal
                : null;
    }

    /** Until this start has been admitted, the leader waits for the producers of the last one by itself. */
    private boolean mayHoldRows() {
        Member self = ticks.self();
        return self != null
                && (ticks.view().mayHoldRows(self) || !producers.newcomers(self).isEmpty());
    }

    private static boolean isPromptSince(long sinceMs, long nowMs) {
        return nowMs - sinceMs <= 2 * CHECK_GAP_MS;
    }

    /** Stalls that each are too short to notice add up, unless the loop keeps time between them. */
    private void check() {
        long nowMs = clock.steadyMs();
        if (hasJustStoodStill(nowMs)) {
            unanswered.stream().filter(request -> !request.isOver).forEach(this::leaveToVoters);
        }
        if (nowMs - promptAtMs > Patience.STALL_MS + CHECK_GAP_MS) {
            unmarked.noteUnreadFrom(promptAtMs);
            if (mayHoldRows()) {
                tell(new Topic(Scope.UNSEEN, true), 0);
            }
        }
        promptAtMs = isPromptSince(checkedAtMs, nowMs) ? nowMs : promptAtMs;
        long pauseMs = ticks.self() == null ? 0 : nowMs - checkedAtMs - CHECK_GAP_MS;
        pauses.onRunAfter(pauseMs);
        slowest.note("pause", clock.wallMs() - pauseMs, pauseMs);
        checkedAtMs = nowMs;
        unanswered.removeIf(request -> request.isOver);
        if (!namesBeforeAdmission.isEmpty()) {
            reviewNamedSigns(nowMs);
        }
        overdueAt(nowMs)
                .filter(request -> nowMs - request.countsFromMs > Math.min(request.patienceMs, request.stallMs))
                .toList()
                .forEach(request -> tell(new Topic(request.scope, nowMs - request.countsFromMs > request.stallMs), 0));
        overdueAt(nowMs)
                .filter(request -> nowMs - request.sinceMs > request.stallMs)
                .forEach(this::noteWait);
        unmarked.tell();
        vouch(nowMs);
        producers.logExpectations();
    }

    private Stream<Unanswered> overdueAt(long nowMs) {
        return unanswered.stream()
                .takeWhile(request -> nowMs - request.sinceMs > Patience.LEAST_MS)
                .filter(request -> !request.isOver);
    }

    private long overdueMsAt(long nowMs) {
        return overdueAt(nowMs)
                .filter(request -> !request.isDerived && !isMarked(request.scope.streamId))
                .mapToLong(request -> request.overdueMsAt(nowMs))
                .reduce(0, Math::max);
    }

    private void vouch(long nowMs) {
        Member self = ticks.self();
        if (self == null) {
            return;
        }
        long overdueMs = overdueMsAt(nowMs);
        boolean hasUnknownRows = producers.hasUnknownStreams()
                || overdueAt(nowMs).anyMatch(request -> request.scope.equals(Scope.ANY))
                || signsUnderWay.stream().anyMatch(sign -> sign.scope.equals(Scope.ANY));
        List<Sender> newcomers = producers.newcomers(self);
        boolean hadRequests = hasVouchedForRequests;
        hasVouchedForRequests = overdueMs > 0 || !newcomers.isEmpty();
        if (hasVouchedForRequests || hadRequests || hasUnknownRows || mayHoldRows()) {
            ticks.vouch(new Vouch(self.id(), overdueMs, hasUnknownRows ? SOME : NONE, newcomers));
        }
    }

    /** Nothing need then wait for its requests, so a stream that is being refused holds up no other's results. */
    private boolean isMarked(@Nullable Integer streamId) {
        return streamId != null
                && ticks.view().spells(streamId).delayedBefore() > ticks.view().time();
    }

    private void tell(Topic topic, long retryAfterMs) {
        String name = topic.scope.name;
        if (name != null && ticks.self() != null) {
            Optional.ofNullable(ticks.view().catalog().findStream(name))
                    .ifPresent(stream -> tell(new Topic(Scope.of(stream.id()), topic.isStall), retryAfterMs));
            return;
        }
        long nowMs = clock.steadyMs();
        long throughMs = nowMs + retryAfterMs;
        Long told = toldThroughMs.get(topic);
        if (told == null || throughMs >= told + TELLING_GAP_MS) {
            toldThroughMs.put(topic, throughMs);
            boolean wasReported = hasStallForReports();
            Sign sign = new Sign(topic.scope, topic.isStall, nowMs, retryAfterMs);
            signsUnderWay.add(sign);
            if (name == null) {
                ticks.submit(submissionOf(topic, retryAfterMs), outcome -> signsUnderWay.remove(sign));
            }
            if (!wasReported && hasStallForReports()) {
                ticks.reportSoon();
            }
        }
    }

    private Submission submissionOf(Topic topic, long retryAfterMs) {
        Member self = ticks.self();
        if (topic.scope.isUnseen && self != null && ticks.view().waitsOnlyForServingNodes()) {
            return new Submission.NodeHeldUp(self.id(), topic.isStall);
        }
        Submission.HeldUp sign = new Submission.HeldUp(topic.scope.streamId, retryAfterMs);
        return topic.isStall ? new Submission.Stalled(sign) : sign;
    }
}
