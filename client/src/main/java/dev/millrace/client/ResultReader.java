package dev.millrace.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.millrace.client.transport.Json;
import dev.millrace.client.transport.LineFeed;
import dev.millrace.client.transport.Request;
import dev.millrace.client.transport.Route;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import dev.millrace.records.WindowFrames;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Reads a subscription's lines, keeps its positions, and calls its listener. */
final class ResultReader implements LineFeed.Reader {
    /** Progress comes every 100 ms. The subscribers of a node that freezes then have their results from another within 300 ms. */
    private static final long SILENCE_MS = 175;

    private record Named(int index, List<String> columns) {}

    private final Positions positions;
    private final SubscriptionListener listener;
    private final LineFeed feed;
    private final Window window = new Window();
    private final ToldStretches told = new ToldStretches();

    /** Those that the present reply has named in frames. */
    private final List<Named> named = new ArrayList<>();

    /** The queries whose last news was a stop. */
    private final BitSet stopped = new BitSet();

    private volatile boolean stale;
    private boolean refused;
    private boolean hadProgress;
    private long logProgress = ResultLine.ABSENT;

    ResultReader(Route route, Positions positions, SubscriptionListener listener) {
        this.positions = positions;
        this.listener = listener;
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
        named.clear();
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.FACTORY.createGenerator(body)) {
            json.writeStartObject();
            json.writeArrayFieldStart("queries");
            List<Cursor> cursors = positions.resume();
            for (int index = 0; index < cursors.size(); index++) {
                Cursor cursor = cursors.get(index);
                json.writeStartObject();
                json.writeStringField("name", cursor.query());
                if (cursor.raised()) {
                    json.writeBooleanField("raised", true);
                }
                writeIfPresent("after", cursor.after(), json);
                writeIfPresent("notices_after", cursor.noticesAfter(), json);
                writeIfPresent("life", cursor.life(), json);
                writeIfPresent("witness", cursor.witness(), json);
                if (positions.isForgotten(index)) {
                    json.writeBooleanField("ended", true);
                }
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Request.post(Request.SUBSCRIBE_PATH, "application/json", Bytes.of(body.toByteArray()));
    }

    private static void writeIfPresent(String field, OptionalLong time, JsonGenerator json) throws IOException {
        if (time.isPresent()) {
            json.writeNumberField(field, time.getAsLong());
        }
    }

    @Override
    public boolean onLines(Bytes lines) throws IOException {
        boolean news = false;
        refused = false;
        hadProgress = false;
        for (ByteReader in = new ByteReader(lines);
                in.remaining() > 0 && !refused && !feed.done().isDone(); ) {
            int start = lines.offset() + lines.length() - in.remaining();
            if (WindowFrames.isKind(lines.array()[start])) {
                news |= onFrame(in.getByte(), new ByteReader(in.getRaw(in.getInt())));
            } else {
                int end = start;
                while (lines.array()[end] != '\n') {
                    end++;
                }
                news |= onText(in.getRaw(end + 1 - start));
            }
        }
        return news;
    }

    @Override
    public boolean hadHeartbeat() {
        return hadProgress;
    }

    private boolean onFrame(int kind, ByteReader body) {
        if (kind == WindowFrames.QUERY) {
            WindowFrames.Query query = WindowFrames.Query.read(body);
            named.add(new Named(positions.indexOf(query.name()), query.columns()));
            return false;
        }
        WindowFrames.Head head = WindowFrames.Head.read(body);
        if (head.query() < 0 || head.query() >= named.size()) {
            throw Json.malformed("a window came before its query");
        }
        Named query = named.get(head.query());
        window.readRows(query.columns(), head.rowCount(), body);
        return onWindow(query.index(), head.start(), head.end(), head.partial(), head.gap());
    }

    private boolean onText(Bytes text) throws IOException {
        try (JsonParser parser = Json.FACTORY.createParser(text.array(), text.offset(), text.length())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return false;
            }
            ResultLine line = ResultLine.read(parser, window);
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
    }

    private boolean onWindow(int index, long start, long end, boolean partial, boolean gap) {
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

    private boolean onQueryLine(int index, ResultLine line) {
        String query = positions.name(index);
        if (line.asOf != ResultLine.ABSENT) {
            markLive();
            listener.onRaised(new Raised(query, line.asOf, window.rows(), line.gap, line.heldBack));
            positions.onWindowHandled(index, line.asOf);
            return true;
        }
        if (line.hasRows) {
            return onWindow(index, line.windowStart, line.windowEnd, line.partial, line.gap);
        }
        if (!line.lost.isEmpty()) {
            return onLoss(index, Json.field(line.lost, "from", Long.class), Json.field(line.lost, "to", Long.class));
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

    private boolean onLoss(int index, long from, long to) {
        if (!positions.isNew(index, to)) {
            return false;
        }
        markLive();
        listener.onLoss(positions.name(index), from, to);
        positions.onWindowHandled(index, to);
        return true;
    }

    private boolean onNotice(ResultLine line) {
        Notice notice = line.notice();
        if (line.query == null) {
            if (!told.add(line.stream, notice, line.queries)) {
                return false;
            }
            IntStream concerned = line.queries.isEmpty()
                    ? IntStream.range(0, positions.size())
                    : line.queries.stream().mapToInt(positions::indexOf);
            concerned.forEach(index -> listener.onShort(positions.name(index), notice));
            return false;
        }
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
