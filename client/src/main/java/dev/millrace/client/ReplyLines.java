package dev.millrace.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.millrace.client.transport.Json;
import dev.millrace.records.WindowFrames;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Parses the frames and lines of a subscription's replies. */
final class ReplyLines {
    /** Each method that takes a line returns whether it was news. */
    interface Handler {
        boolean wantsMore();

        /** The rows are in the window only if it is {@linkplain Positions#isNew new}. */
        boolean onWindow(int index, long start, long end, boolean partial, boolean gap);

        boolean onLoss(int index, long from, long to);

        /** Any other line. */
        boolean onLine(ResultLine line);
    }

    private record Named(int index, List<String> columns) {}

    private final Positions positions;
    private final Window window;
    private final Handler handler;

    /** Those that the present reply has named in frames. */
    private final List<Named> named = new ArrayList<>();

    ReplyLines(Positions positions, Window window, Handler handler) {
        this.positions = positions;
        this.window = window;
        this.handler = handler;
    }

    /** Call it before each reply. */
    void forgetNames() {
        named.clear();
    }

    /** Takes whole lines, and returns whether any was news. */
    boolean read(Bytes lines) throws IOException {
        boolean news = false;
        for (ByteReader in = new ByteReader(lines); in.remaining() > 0 && handler.wantsMore(); ) {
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
        if (positions.isNew(query.index(), head.end())) {
            window.readRows(query.columns(), head.rowCount(), body);
        }
        return handler.onWindow(query.index(), head.start(), head.end(), head.partial(), head.gap());
    }

    private boolean onText(Bytes text) throws IOException {
        try (JsonParser parser = Json.FACTORY.createParser(text.array(), text.offset(), text.length())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return false;
            }
            ResultLine line = ResultLine.read(parser, window);
            if (line.query == null || !line.shortfall.isEmpty() || line.asOf != ResultLine.ABSENT) {
                return handler.onLine(line);
            }
            int index = positions.indexOf(line.query);
            if (line.hasRows) {
                return handler.onWindow(index, line.windowStart, line.windowEnd, line.partial, line.gap);
            } else if (!line.lost.isEmpty()) {
                return handler.onLoss(
                        index, Json.field(line.lost, "from", Long.class), Json.field(line.lost, "to", Long.class));
            }
            return handler.onLine(line);
        }
    }
}
