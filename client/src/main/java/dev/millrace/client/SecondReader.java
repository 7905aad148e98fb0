package dev.millrace.client;

import dev.millrace.client.transport.Json;
import dev.millrace.client.transport.Request;
import dev.millrace.client.transport.SecondFeed;
import dev.millrace.records.SecondFeeds;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a subscription's second feed, and gives the listener those windows that it brings first. It begins where the subscription is, and
 * every node sends a query's windows in the same order, so it can leave none out.
 *
 * <p>Progress, late notices and all that befalls a query are left to the first feed. At a line that a later window must not overtake, such as
 * a query's end, this reply is given up.
 */
final class SecondReader implements SecondFeed.Reader, ReplyLines.Handler {
    private static final String PATH = Request.SUBSCRIBE_PATH + "?" + SecondFeeds.PARAMETER + "=true";

    private final Positions positions;
    private final ResultReader first;
    private final Window window = new Window();
    private final ReplyLines lines;
    private boolean isSpent;

    SecondReader(Positions positions, ResultReader first) {
        this.positions = positions;
        this.first = first;
        lines = new ReplyLines(positions, window, this);
    }

    @Override
    public @Nullable Request nextRequest() {
        List<Cursor> cursors = first.isLive() ? positions.toRace() : List.of();
        lines.forgetNames();
        isSpent = false;
        return cursors.isEmpty() ? null : SubscribeRequest.of(PATH, cursors, positions);
    }

    @Override
    public boolean onLines(Bytes whole) throws IOException {
        lines.read(whole);
        return !isSpent;
    }

    @Override
    public boolean wantsMore() {
        return !isSpent && !first.feed().done().isDone();
    }

    @Override
    public boolean onWindow(int index, long start, long end, boolean partial, boolean gap) {
        boolean isNew = positions.isNew(index, end);
        if (isNew) {
            first.give(window, index, start, end, partial, gap);
            positions.onRaced(index, end);
        }
        return isNew;
    }

    @Override
    public boolean onLoss(int index, long from, long to) {
        boolean isNew = positions.isNew(index, to);
        if (isNew) {
            first.giveLoss(index, from, to);
            positions.onRaced(index, to);
        }
        return isNew;
    }

    @Override
    public boolean onLine(ResultLine line) {
        if (!line.shortfall.isEmpty()) {
            if (line.query == null) {
                first.giveStreamNotice(line);
            }
        } else if (line.query == null && line.progress != ResultLine.ABSENT && hasNoNewLife(line)) {
            positions.onWitness(line.witness);
        } else {
            isSpent = true;
        }
        return false;
    }

    private boolean hasNoNewLife(ResultLine progress) {
        return progress.goingOn.isEmpty()
                && progress.lives.keySet().stream()
                        .allMatch(query -> positions.knowsLife(
                                positions.indexOf(query), Json.field(progress.lives, query, Long.class)));
    }
}
