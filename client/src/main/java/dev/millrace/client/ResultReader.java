package dev.millrace.client;

import dev.millrace.client.transport.Json;
import dev.millrace.client.transport.LineFeed;
import dev.millrace.client.transport.Request;
import dev.millrace.client.transport.Route;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Reads a subscription's lines, keeps its positions, and calls its listener. */
final class ResultReader implements LineFeed.Reader, ReplyLines.Handler {
    /** Progress comes every 100 ms. The subscribers of a node that freezes then have their results from another within 300 ms. */
    private static final long SILENCE_MS = 175;

    private final Positions positions;
    private final SubscriptionListener listener;
    private final LineFeed feed;
    private final Window window = new Window();
    private final ReplyLines lines;
    private final ToldStretches told = new ToldStretches();

    /** The queries whose last news was a stop. */
    private final BitSet stopped = new BitSet();

    private volatile boolean stale;
    private boolean refused;
    private boolean hadProgress;
    private long logProgress = ResultLine.ABSENT;

    ResultReader(Route route, Positions positions, SubscriptionListener listener) {
        this.positions = positions;
        this.listener = listener;
        lines = new ReplyLines(positions, window, this);
        feed = new LineFeed(route, this, SILENCE_MS);
    }

    LineFeed feed() {
        return feed;
    }

    boolean isStale() {
        return stale;
    }

    @Override
    public Request nextRequest() {
        lines.forgetNames();
        return SubscribeRequest.of(Request.SUBSCRIBE_PATH, positions.resume(), positions);
    }

    @Override
    public boolean onLines(Bytes whole) throws IOException {
        refused = false;
        hadProgress = false;
        return lines.read(whole);
    }

    @Override
    public boolean wantsMore() {
        return !refused && !feed.done().isDone();
    }

    @Override
    public boolean hadHeartbeat() {
        return hadProgress;
    }

    @Override
    public boolean onLine(ResultLine line) {
        if (!line.shortfall.isEmpty()) {
            return onNotice(line);
        } else if (line.query != null) {
            return onQueryLine(positions.indexOf(line.query), line);
        } else if (line.progress != ResultLine.ABSENT) {
            return onProgress(line);
        } else if (line.error != null) {
            refused = true;
            feed.onRefused(line.error);
        }
        return false;
    }

    @Override
    public boolean onWindow(int index, long start, long end, boolean partial, boolean gap) {
        if (!positions.isNew(index, end)) {
            listener.onRepeatedWindow(positions.name(index), end);
            return false;
        }
        markLive();
        window.describe(positions.name(index), index, start, end, partial, gap);
        listener.onWindow(window);
        positions.onWindowHandled(index, end);
        return true;
    }

    @Override
    public boolean onLoss(int index, long from, long to) {
        if (!positions.isNew(index, to)) {
            return false;
        }
        markLive();
        listener.onLoss(positions.name(index), from, to);
        positions.onWindowHandled(index, to);
        return true;
    }

    /** For a notice of a stall or a loss. */
    private void giveStreamNotice(ResultLine line) {
        Notice notice = line.notice();
        if (told.add(line.stream, notice, line.queries)) {
            IntStream concerned = line.queries.isEmpty()
                    ? IntStream.range(0, positions.size())
                    : line.queries.stream().mapToInt(positions::indexOf);
            concerned.forEach(index -> listener.onShort(positions.name(index), notice));
        }
    }

    private boolean onQueryLine(int index, ResultLine line) {
        String query = positions.name(index);
        if (line.asOf != ResultLine.ABSENT) {
            markLive();
            listener.onRaised(new Raised(query, line.asOf, window.rows(), line.gap, line.heldBack));
            positions.onWindowHandled(index, line.asOf);
            return true;
        }
        if (line.error == null && line.endsAt == ResultLine.ABSENT) {
            return false;
        }
        boolean goesOn = !line.goingOn.isEmpty();
        MillraceException stop = line.error == null ? null : line.error.error();
        boolean isNews =
                positions.end(index, stop == null ? Long.toString(line.endsAt) : line.life + " " + stop, goesOn);
        boolean isReplaced = stop == null && goesOn && stopped.get(index);
        stopped.set(index, stop != null);
        if (isNews && isReplaced) {
            listener.onQueryReplaced(query, line.endsAt);
        } else if (isNews && stop == null) {
            listener.onQueryEnded(query, line.endsAt);
        } else if (isNews && stop != null && goesOn) {
            listener.onQueryRestarted(query, stop);
        } else if (isNews && stop != null) {
            listener.onQueryError(query, stop);
        }
        if (positions.allEnded()) {
            feed.done().complete(null);
        }
        return isNews;
    }

    private boolean onNotice(ResultLine line) {
        if (line.query == null) {
            giveStreamNotice(line);
            return false;
        }
        Notice notice = line.notice();
        int index = positions.indexOf(line.query);
        if (!positions.isNewNotice(index, notice.at())) {
            return false;
        }
        markLive();
        listener.onShort(positions.name(index), notice);
        positions.skipNoticesThrough(index, notice.at());
        return true;
    }

    /** A watermark may stand still while all is well, so the log's own progress is news too. */
    private boolean onProgress(ResultLine line) {
        hadProgress = true;
        line.goingOn.forEach(query -> positions.goOn(positions.indexOf(query)));
        for (String query : line.after.keySet()) {
            positions.skipThrough(positions.indexOf(query), Json.field(line.after, query, Long.class));
        }
        for (String query : line.noticesAfter.keySet()) {
            positions.skipNoticesThrough(positions.indexOf(query), Json.field(line.noticesAfter, query, Long.class));
        }
        positions.onNoticeProgress(line.noticeProgress);
        positions.onWitness(line.witness);
        for (String query : line.lives.keySet()) {
            int index = positions.indexOf(query);
            long startsAt = Json.field(line.lives, query, Long.class);
            listener.onLife(positions.name(index), startsAt);
            positions.onLife(index, startsAt);
        }
        boolean further = positions.onProgress(line.progress) || line.logProgress > logProgress;
        logProgress = Math.max(logProgress, line.logProgress);
        if (further) {
            markLive();
        }
        listener.onProgress(positions.progress());
        return further;
    }

    private void markLive() {
        if (stale) {
            stale = false;
            listener.onLive();
        }
    }

    @Override
    public boolean recoversFrom(MillraceException refusal) {
        return refusal.code() == ErrorCode.UNKNOWN_QUERY && positions.forgetEnded();
    }

    @Override
    public boolean onEnd() {
        return positions.allEnded();
    }

    @Override
    public void onInterrupted(String reason) {
        if (!stale) {
            stale = true;
            listener.onStale(reason);
        }
    }
}
