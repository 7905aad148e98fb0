package dev.millrace.judge;

import dev.millrace.judge.Finding.Clause;
import dev.millrace.judge.Request.Outcome;
import dev.millrace.judge.Waits.Blame;
import dev.millrace.judge.Waits.Wait;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Holds each feed of a stream to promises 9 and 10. */
public final class Judge {
    private record Key(Clause clause, String query, long at) {}

    private final Traffic traffic;
    private final Service service;
    private final List<Wait> waits;
    private final Set<String> backlog;

    /** The requests that may or may not be in the log. */
    private final Set<String> unsure;

    private final Causes causes;
    private final Map<Key, Finding> findings;
    private final Map<Clause, Long> cases;

    private Judge(Traffic traffic, Map<Key, Finding> findings, Map<Clause, Long> cases) {
        this.traffic = traffic;
        this.findings = findings;
        this.cases = cases;
        service = new Service(traffic);
        waits = Waits.of(traffic, service);
        causes = new Causes(traffic, service);
        unsure = traffic.requests.stream()
                .filter(request -> request.acceptedAt() == null)
                .map(Request::id)
                .collect(Collectors.toSet());
        backlog = waits.stream()
                .filter(wait -> wait.blame() == Blame.BACKLOG)
                .map(wait -> wait.request().id())
                .collect(Collectors.toSet());
    }

    public static Verdict of(Recording recording) {
        Map<Key, Finding> findings = new LinkedHashMap<>();
        Map<Clause, Long> cases = new EnumMap<>(Clause.class);
        for (StreamRule stream : recording.streams()) {
            Judge judge = new Judge(new Traffic(stream, recording), findings, cases);
            recording.feeds().stream()
                    .filter(feed -> feed.query.stream().equals(stream.name()))
                    .forEach(judge::check);
        }
        return new Verdict(List.copyOf(findings.values()), cases);
    }

    private void check(Feed feed) {
        if (feed.query.form() == Query.Form.SILENCE) {
            feed.raises.forEach(raise -> checkRaise(feed, raise));
            return;
        }
        if (feed.query.form() == Query.Form.ARRIVAL) {
            waits.forEach(wait -> checkWait(feed, wait));
        }
        if (feed.query.counts()) {
            checkCounts(feed);
        }
        checkCauses(feed);
    }

    /** A window with no line cannot have the mark, so a notice does for it. */
    private void checkWait(Feed feed, Wait wait) {
        long first = Math.max(wait.first(), feed.query.startsAt());
        if (first > wait.last()) {
            return;
        }
        Supplier<String> story = wait.request()::story;
        feed.query.endsOver(first, wait.last()).filter(feed::hasPassed).forEach(end -> {
            boolean isMarked = feed.isMarked(end);
            boolean isTold = isMarked
                    || !feed.hasNoticesOf(wait.last())
                    || feed.isToldOf(Math.max(first, feed.query.window(end).from()));
            if (wait.blame() == Blame.UNREAD) {
                require(isTold, Clause.LANDING_UNTOLD, feed, end, story);
            } else {
                Clause clause = wait.blame() == Blame.OURS ? Clause.STALL_UNMARKED : Clause.BACKLOG_UNMARKED;
                require(feed.windows.containsKey(end) ? isMarked : isTold, clause, feed, end, story);
            }
        });
    }

    private void checkRaise(Feed feed, Feed.Raise raise) {
        Span silence = new Span(raise.at() - feed.query.size(), raise.at() + 1);
        boolean isTold = raise.gap()
                || feed.losses.stream().anyMatch(silence::overlaps)
                || feed.notices.stream().map(Feed.Notice::span).anyMatch(silence::overlaps);
        waits.stream()
                .filter(wait -> wait.request().sender().equals(raise.sender())
                        && wait.since() > silence.from()
                        && wait.first() < raise.at()
                        && wait.last() >= raise.at()
                        && feed.hasNoticesOf(wait.last()))
                .forEach(wait -> require(isTold, Clause.RAISE_UNTOLD, feed, raise.at(), wait.request()::story));
    }

    /** The rows that one request has for one window, by the time that the query uses. */
    private record Share(Request request, long acceptedAt, List<Long> times) {}

    private void checkCounts(Feed feed) {
        Map<Long, Map<String, Share>> due = sharesOf(feed.query);
        List<Long> missing = new ArrayList<>();
        due.forEach((end, shares) -> shares.values().forEach(share -> {
            Feed.Window window = feed.windows.get(end);
            long counted = window == null
                    ? 0
                    : window.counts().getOrDefault(share.request().id(), 0L);
            if (counted < share.times().size()) {
                missing.addAll(share.times());
                if (feed.hasPassed(end)) {
                    checkShortfall(feed, end, share, counted);
                }
            }
        }));
        feed.windows.forEach((end, window) -> window.counts().forEach((id, counted) -> {
            Share share = due.getOrDefault(end, Map.of()).get(id);
            boolean isDue = share == null
                    ? unsure.contains(id)
                    : counted <= share.times().size();
            require(isDue, Clause.ROW_INVENTED, feed, end, () -> id);
        }));
        for (Feed.Notice notice : feed.notices) {
            if (notice.cause().equals("late")) {
                Span span = notice.span();
                require(
                        missing.stream().anyMatch(span::covers),
                        Clause.NEEDLESS_NOTICE,
                        feed,
                        span.from(),
                        notice::toString);
            }
        }
    }

    private Map<Long, Map<String, Share>> sharesOf(Query query) {
        Map<Long, Map<String, Share>> due = new TreeMap<>();
        for (Request request : traffic.requests) {
            Long acceptedAt = request.acceptedAt();
            if (acceptedAt == null || acceptedAt < query.startsAt()) {
                continue;
            }
            for (long stamp : request.stamps()) {
                long time = query.form() == Query.Form.MEASURED ? stamp : acceptedAt;
                query.endsOver(time, time)
                        .forEach(end -> due.computeIfAbsent(end, unused -> new HashMap<>())
                                .computeIfAbsent(
                                        request.id(), unused -> new Share(request, acceptedAt, new ArrayList<>()))
                                .times()
                                .add(time));
            }
        }
        return due;
    }

    /** A count does not say which rows it has, so they are taken to be those that would break a promise. */
    private void checkShortfall(Feed feed, long end, Share share, long counted) {
        Request request = share.request();
        if (feed.hasLateNoticesOf(share.acceptedAt())) {
            long untold =
                    share.times().stream().filter(time -> !feed.isToldOf(time)).count();
            require(untold <= counted, Clause.ROW_UNTOLD, feed, end, request::story);
        }
        if (feed.query.form() != Query.Form.MEASURED) {
            return;
        }
        long owed =
                share.times().stream().filter(stamp -> isOwed(request, stamp)).count();
        if (owed > counted) {
            require(feed.isMarked(end), Clause.SHORT_UNMARKED, feed, end, request::story);
        } else if (backlog.contains(request.id())) {
            require(feed.isMarked(end), Clause.BACKLOG_ONLY_TOLD, feed, end, request::story);
        }
    }

    /** A node that refuses a request serves its stream from then on. */
    private boolean isOwed(Request request, long stamp) {
        return request.tries().stream()
                .filter(attempt -> traffic.isSurelyOnTime(stamp, attempt))
                .anyMatch(attempt -> service.surelyServes(attempt.node(), attempt.sentAt())
                        || (attempt.outcome() == Outcome.REFUSED
                                && attempt.endedAt() - attempt.sentAt() <= traffic.ordinaryMs));
    }

    private void checkCauses(Feed feed) {
        feed.windows.forEach((end, window) -> {
            if (window.gap()) {
                requireCause(feed.query.window(end), Clause.NEEDLESS_MARK, feed, end);
            }
        });
        feed.losses.forEach(loss -> requireCause(loss, Clause.NEEDLESS_MARK, feed, loss.to()));
        feed.notices.stream()
                .filter(notice -> notice.cause().equals("delayed"))
                .map(Feed.Notice::span)
                .forEach(span -> requireCause(span, Clause.NEEDLESS_NOTICE, feed, span.from()));
    }

    /** A window on measured time takes rows until the watermark has passed it. */
    private void requireCause(Span doubted, Clause clause, Feed feed, long at) {
        Span open = feed.query.form() == Query.Form.MEASURED
                ? new Span(
                        doubted.from() + traffic.behindMs(), doubted.to() + traffic.behindMs() + traffic.rule.delayMs())
                : doubted;
        require(causes.explain(open), clause, feed, at, doubted::toString);
    }

    private void require(boolean kept, Clause clause, Feed feed, long at, Supplier<String> evidence) {
        cases.merge(clause, 1L, Long::sum);
        if (!kept) {
            findings.computeIfAbsent(
                    new Key(clause, feed.query.name(), at),
                    key -> new Finding(clause, key.query(), at, evidence.get() + ". Heard by " + feed.subscriber));
        }
    }
}
