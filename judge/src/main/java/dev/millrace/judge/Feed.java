package dev.millrace.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What one subscriber heard of one query. */
public final class Feed {
    /** @param counts by request, if the query gives them */
    record Window(boolean gap, Map<String, Long> counts) {}

    record Notice(String cause, Span span) {}

    record Raise(String sender, long at, boolean gap) {}

    final String subscriber;
    final Query query;
    final NavigableMap<Long, Window> windows = new TreeMap<>();
    final List<Span> losses = new ArrayList<>();
    final List<Notice> notices = new ArrayList<>();
    final List<Raise> raises = new ArrayList<>();

    private final long after;
    private long noticesAfter;
    private long through;
    private long logThrough;

    public Feed(String subscriber, Query query, long after) {
        this.subscriber = subscriber;
        this.query = query;
        this.after = after;
    }

    /** The subscriber resumed, and had already heard of the rows that came late before this time of the log. */
    public void skipLateNoticesBefore(long logTime) {
        noticesAfter = logTime;
    }

    public void addWindow(long end, boolean gap, Map<String, Long> counts) {
        windows.put(end, new Window(gap, counts));
        through = Math.max(through, end);
    }

    /** A {@code lost} line. */
    public void addLoss(long from, long to) {
        losses.add(new Span(from, to));
    }

    public void addNotice(String cause, long from, long to) {
        notices.add(new Notice(cause, new Span(from, to)));
    }

    public void addRaise(String sender, long at, boolean gap) {
        raises.add(new Raise(sender, at, gap));
    }

    /** All windows that end by {@code time} have come, and the log's time has reached {@code logTime}. */
    public void addProgress(long time, long logTime) {
        through = Math.max(through, time);
        logThrough = Math.max(logThrough, logTime);
    }

    /** Whether the window would have come, if it had rows. */
    boolean hasPassed(long end) {
        return end > after && end <= through;
    }

    /** Whether the notices of a request that landed then have come. A notice may take a second. */
    boolean hasNoticesOf(long acceptedAt) {
        return acceptedAt + 1000 < logThrough;
    }

    boolean hasLateNoticesOf(long acceptedAt) {
        return acceptedAt >= noticesAfter && hasNoticesOf(acceptedAt);
    }

    /** A window with no line has its mark in a {@code lost} line. */
    boolean isMarked(long end) {
        Window window = windows.get(end);
        return window != null ? window.gap() : losses.stream().anyMatch(loss -> loss.from() < end && end <= loss.to());
    }

    boolean isToldOf(long time) {
        return notices.stream().anyMatch(notice -> notice.span().covers(time));
    }
}
