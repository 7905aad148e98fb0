package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.AlarmRow;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Rows;
import dev.millrace.cluster.view.Parcel;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import dev.millrace.records.ToldStretches;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts a subscription's lines into a sink's posts, or makes one post again. It is used by one thread at a time, off the loop. */
final class ParcelCutter {
    /** A post takes no further window once it is so long. */
    static final int GATHERED_BYTES = 256 << 10;
    /** A window that is longer goes on in the next post. */
    private static final int WINDOW_BYTES = 4 << 20;
    /** They go in the log. */
    private static final int MOST_ASIDES = 16;

    /** It tells of those stalls and losses. */
    record Post(Parcel parcel, Bytes body, List<Notice> stretches) {}

    /** Decides whether a change of an alarm is sent. */
    interface Sieve {
        boolean leavesOut(QueryInfo alarm, AlarmRow row);
    }

    private final Sink sink;
    private final AlertTerms terms;
    private final PostRoom memory;
    /** The parcel to make again, if that is its job. */
    private final @Nullable Parcel earlier;

    private final ArrayDeque<ResultLine> lines = new ArrayDeque<>();
    private SinkPosition position;
    private ToldStretches told;
    private @Nullable MillraceException error;
    private boolean hasHeardProgress;

    // The post in the making.
    private @Nullable Body body;
    private long time;
    private int windows;
    private int rowsSeen;
    private final List<Parcel.Aside> asides = new ArrayList<>();
    private final List<Notice> stretches = new ArrayList<>();
    private final BitSet leftOut;

    private @Nullable OpenWindow open;

    private static final class OpenWindow {
        final ResultLine.Window head;
        final Rows rows;
        int rowsRead;
        /** Where it begins in the body, or -1 if the body has nothing of it. */
        int bodyOffset = -1;

        OpenWindow(ResultLine.Window head) {
            this.head = head;
            rows = new Rows(head.query().columnNames().size(), head.rows(), head.moreBytes());
        }
    }

    /** The lines must follow the position. */
    ParcelCutter(
            Sink sink,
            AlertTerms terms,
            SinkPosition position,
            ToldStretches told,
            @Nullable Parcel earlier,
            PostRoom memory) {
        this.told = told;
        this.sink = sink;
        this.terms = terms;
        this.position = position;
        this.earlier = earlier;
        this.memory = memory;
        leftOut = earlier == null
                ? new BitSet()
                : BitSet.valueOf(earlier.leftOut().toArray());
    }

    /** A parcel that only says that results were deleted before they could be sent. */
    static Parcel ofLoss(Sink sink, AlertTerms terms, Notice loss, SinkPosition to, long time) {
        Body body = Body.of(sink.target().format(), time, terms);
        return ofAside(body, body.asideOf(loss, sink.query()), to, time);
    }

    /** A parcel that has only this notice. */
    static Parcel ofNotice(Sink sink, AlertTerms terms, ResultLine.StreamNotice line, SinkPosition to, long time) {
        Body body = Body.of(sink.target().format(), time, terms);
        return ofAside(body, body.asideOf(line, sink.query()).orElseThrow(), to, time);
    }

    private static Parcel ofAside(Body body, String json, SinkPosition to, long time) {
        body.addAside(json);
        Bytes bytes = body.finish();
        return new Parcel(
                time, 0, List.of(new Parcel.Aside(0, json)), Bytes.EMPTY, bytes.length(), bytes.checksum(), to);
    }

    /** Past all that it has put in posts or passed over. Null while it has begun a post. */
    @Nullable
    SinkPosition restingPosition() {
        return body == null ? position : null;
    }

    /** What ended the subscription, once all the lines before that have been taken. */
    @Nullable
    MillraceException error() {
        return error;
    }

    boolean hasHeardProgress() {
        return hasHeardProgress;
    }

    /** Whether the lines have gone past the parcel that it was to make again, without giving all its windows. */
    boolean hasMissedEarlier() {
        return earlier != null
                && (position.isOver()
                        || position.after()
                                >= Math.max(earlier.to().after(), earlier.to().partEnd()));
    }

    long heldBytes() {
        return (body == null ? 0 : 2L * body.length()) + (open == null ? 0 : open.rows.heldBytes());
    }

    /** Null if it needs more lines, or has come to the life's end. */
    @Nullable
    Post cut(List<ResultLine> more, long now, Sieve sieve) {
        lines.addAll(more);
        time = earlier != null ? earlier.time() : body == null ? now : time;
        while (true) {
            boolean isFull = open == null ? isFull() : takeRows(open, sieve);
            boolean isDry = lines.isEmpty() || position.isOver();
            if (body != null && (isFull || (isDry && open == null && earlier == null))) {
                Post post = finish(body);
                if (post != null) {
                    return post;
                }
            } else if (isDry) {
                return null;
            } else {
                take(lines.remove());
            }
        }
    }

    /** Between windows. */
    private boolean isFull() {
        if (earlier == null) {
            return body != null
                    && (body.length() >= memory.fit(GATHERED_BYTES)
                            || asides.size() >= MOST_ASIDES
                            || rowsSeen >= GATHERED_BYTES);
        }
        earlier.asides().stream()
                .skip(asides.size())
                .filter(aside -> aside.afterWindows() == windows)
                .forEach(aside -> addAside(aside.json()));
        return windows == earlier.windows();
    }

    private void take(ResultLine line) {
        if (line instanceof ResultLine.Window window) {
            position = position.inLife(window.query().startsAt());
            open = new OpenWindow(window);
        } else if (line instanceof ResultLine.MoreRows more) {
            Objects.requireNonNull(open).rows.add(more.rows());
        } else if (line instanceof ResultLine.Progress progress) {
            pass(progress);
        } else if (line instanceof ResultLine.Failed failed) {
            error = failed.error();
        } else if (line instanceof ResultLine.StreamNotice shared) {
            if (earlier == null && !position.told().contains(checksumOf(shared))) {
                tell(shared);
            }
        } else {
            if (earlier == null) {
                body().asideOf(line, sink.query()).ifPresent(this::addAside);
            }
            position = positionAfter(line);
        }
    }

    /** The checksum serves until the log keeps the sink's notes. */
    private void tell(ResultLine.StreamNotice whole) {
        for (Notice news : told.newsIn(whole.notice())) {
            body().asideOf(new ResultLine.StreamNotice(whole.stream(), news, whole.queries()), sink.query())
                    .ifPresent(this::addAside);
            told = told.plus(news);
            stretches.add(news);
        }
        position = position.toldOf(checksumOf(whole));
    }

    private void pass(ResultLine.Progress progress) {
        hasHeardProgress = true;
        position = position.past(progress.time())
                .atLogTime(Objects.requireNonNullElse(progress.logTime(), progress.time()));
        progress.ahead().forEach(cursor -> position = position.past(Objects.requireNonNull(cursor.after())));
        progress.lives().values().forEach(life -> position = position.inLife(life));
        if (progress.notices() != null) {
            position = position.pastNotices(progress.notices().time());
        }
    }

    private SinkPosition positionAfter(ResultLine aside) {
        if (aside instanceof ResultLine.Lost lost) {
            return position.past(lost.to());
        } else if (aside instanceof ResultLine.QueryNotice own) {
            return position.pastNotices(own.notice().at());
        } else if (aside instanceof ResultLine.Ended ended) {
            return position.inLife(ended.query().startsAt()).over();
        }
        return aside instanceof ResultLine.Stopped stopped
                ? position.inLife(stopped.query().startsAt()).over()
                : position;
    }

    private static int checksumOf(ResultLine.StreamNotice notice) {
        return Codec.of(ResultLine.StreamNotice.class).encode(notice).checksum();
    }

    /** Takes those that have come, and returns whether the post is full. */
    private boolean takeRows(OpenWindow window, Sieve sieve) {
        long end = window.head.end();
        int sentBefore = position.partEnd() == end ? position.partRows() : 0;
        for (Bytes row = window.rows.next(); row != null; row = window.rows.next()) {
            if (++window.rowsRead > sentBefore) {
                addRow(window, row, sieve);
                if (!window.rows.areSpent() && mustSplit(window)) {
                    body().endWindow(true);
                    window.bodyOffset = -1;
                    position = position.within(end, window.rowsRead);
                    return true;
                }
            }
        }
        if (!window.rows.areSpent()) {
            return false;
        }
        if (window.bodyOffset >= 0) {
            body().endWindow(false);
        }
        position = position.past(end);
        open = null;
        return isFull();
    }

    private boolean mustSplit(OpenWindow window) {
        return earlier == null
                ? body().length() - window.bodyOffset >= memory.fit(sink.givesAlerts() ? GATHERED_BYTES : WINDOW_BYTES)
                : earlier.to().partEnd() == window.head.end() && earlier.to().partRows() == window.rowsRead;
    }

    private void addRow(OpenWindow window, Bytes row, Sieve sieve) {
        if (window.bodyOffset < 0) {
            window.bodyOffset = body().length();
            body().beginWindow(window.head);
            windows++;
        }
        QueryInfo query = window.head.query();
        if (sink.givesAlerts() && !leftOut.get(rowsSeen)) {
            leftOut.set(
                    rowsSeen,
                    !sink.canFollow(query) || sieve.leavesOut(query, AlarmRow.of(row, AlarmRow.keyCountOf(query))));
        }
        if (!leftOut.get(rowsSeen++)) {
            body().addRow(row);
        }
    }

    private void addAside(String json) {
        body().addAside(json);
        asides.add(new Parcel.Aside(windows, json));
    }

    private Body body() {
        if (body == null) {
            body = Body.of(sink.target().format(), time, terms);
        }
        return body;
    }

    /** Null if all was left out. */
    private @Nullable Post finish(Body whole) {
        boolean isEmpty = whole.isEmpty();
        Bytes bytes = whole.finish();
        Parcel parcel = new Parcel(
                time,
                windows,
                List.copyOf(asides),
                Bytes.of(leftOut.toByteArray()),
                bytes.length(),
                bytes.checksum(),
                position);
        Post post = new Post(parcel, bytes, List.copyOf(stretches));
        stretches.clear();
        body = null;
        windows = rowsSeen = 0;
        asides.clear();
        leftOut.clear();
        return isEmpty && earlier == null ? null : post;
    }
}
