package dev.millrace.judge;

import dev.millrace.judge.Request.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out for how long each accepted request of a stream was kept from the log, and by whom. */
final class Waits {
    enum Blame {
        /** A node that served the stream, or the whole cluster. */
        OURS,

        /** Its sender had it, behind a request that waited for us. */
        BACKLOG,

        /** A node that did not serve the stream, and through which it then landed. */
        UNREAD
    }

    /** With no stall the request would have landed between {@code since} and {@code first}. It had not before {@code last}. */
    record Wait(Blame blame, Request request, long since, long first, long last) {}

    private final Traffic traffic;
    private final Service service;
    private final List<Wait> waits = new ArrayList<>();

    /** When nodes that did not serve the stream began to keep the present sender's requests. */
    private final List<Long> detours = new ArrayList<>();

    private Waits(Traffic traffic, Service service) {
        this.traffic = traffic;
        this.service = service;
    }

    static List<Wait> of(Traffic traffic, Service service) {
        Waits found = new Waits(traffic, service);
        for (List<Request> sent : traffic.by(Request::sender).values()) {
            found.detours.clear();
            int before = found.waits.size();
            sent.forEach(found::addTries);
            found.addBacklogs(sent, List.copyOf(found.waits.subList(before, found.waits.size())));
        }
        return found.waits;
    }

    /** Each try has the time until the next. Once the wait is ours it stays so, until a node that does not serve keeps a try for long. */
    private void addTries(Request request) {
        Long acceptedAt = request.acceptedAt();
        if (acceptedAt == null || acceptedAt - request.firstSentAt() <= traffic.ordinaryMs) {
            return;
        }
        List<Request.Try> tries = request.tries().stream()
                .filter(attempt -> attempt.sentAt() <= acceptedAt)
                .toList();
        Long since = null;
        for (int i = 0; i < tries.size(); i++) {
            Request.Try attempt = tries.get(i);
            long until = i + 1 < tries.size() ? tries.get(i + 1).sentAt() : acceptedAt;
            if (service.surelyServes(attempt.node(), attempt.sentAt())) {
                since = since == null ? attempt.sentAt() : since;
                if (attempt.outcome() == Outcome.ACCEPTED && until < acceptedAt) {
                    // It stayed open beside the later tries, and won.
                    add(Blame.OURS, request, since, acceptedAt);
                }
                continue;
            }
            if (until - attempt.sentAt() > traffic.ordinaryMs) {
                add(Blame.OURS, request, since, attempt.sentAt());
                since = null;
                detours.add(attempt.sentAt());
            }
            if (attempt.outcome() == Outcome.REFUSED && attempt.endedAt() <= until && since == null) {
                since = attempt.endedAt();
            }
            if (attempt.outcome() == Outcome.ACCEPTED || tries.size() == 1) {
                add(Blame.UNREAD, request, attempt.sentAt(), acceptedAt);
            }
        }
        add(Blame.OURS, request, since, acceptedAt);
        for (Fault fault : traffic.faults) {
            if (fault.reach() == Fault.Reach.CLUSTER) {
                add(
                        Blame.OURS,
                        request,
                        Math.max(fault.from(), request.firstSentAt()),
                        Math.min(fault.to(), acceptedAt));
            }
        }
    }

    /** A backlog lasts from a wait of ours until its sender next has nothing to send. */
    private void addBacklogs(List<Request> sent, List<Wait> own) {
        long busySince = 0;
        long busyUntil = Long.MIN_VALUE;
        for (Request request :
                sent.stream().sorted(Comparator.comparingLong(Request::madeAt)).toList()) {
            busySince = request.madeAt() > busyUntil ? request.madeAt() : busySince;
            busyUntil = Math.max(busyUntil, request.settledAt());
            Long acceptedAt = request.acceptedAt();
            if (acceptedAt != null && request.firstSentAt() > request.madeAt()) {
                addBacklog(request, acceptedAt, new Span(busySince, request.firstSentAt()), own);
            }
        }
    }

    private void addBacklog(Request request, long acceptedAt, Span busy, List<Wait> own) {
        own.stream()
                .filter(cause -> cause.blame() == Blame.OURS && busy.covers(cause.since()))
                .min(Comparator.comparingLong(Wait::since))
                .ifPresent(cause -> add(
                        Blame.BACKLOG,
                        request,
                        Math.max(request.madeAt(), cause.since()),
                        detours.stream().filter(since -> since > cause.since()).reduce(acceptedAt, Math::min)));
    }

    private void add(Blame blame, Request request, @Nullable Long since, long last) {
        if (since != null
                && last - since > traffic.ordinaryMs
                && !traffic.hasFault(Fault.Reach.CLOCK, new Span(since, request.settledAt()))) {
            waits.add(new Wait(blame, request, since, since + traffic.ordinaryMs, last));
        }
    }
}
