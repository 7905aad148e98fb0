package dev.millrace.bench.driver;

import dev.millrace.bench.Observer;
import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.check.SubscriptionCheck;
import dev.millrace.bench.reference.WindowDigest;
import dev.millrace.bench.workload.MeasuredQuery;
import dev.millrace.bench.workload.Query;
import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows some queries from their start, and takes down a digest of each window with the time it was decoded. */
final class Subscriber implements SubscriptionListener {
    private final Session session;
    private final Observer observer;
    private final @Nullable Stall stall;
    private final SubscriptionCheck check;
    private final List<SubscriptionCheck.Position> positions;
    private final WindowDigest digest = new WindowDigest();

    Subscriber(Session session, List<Query> queries, Observer observer) {
        this(session, queries, observer, null);
    }

    Subscriber(Session session, List<Query> queries, Observer observer, @Nullable Stall stall) {
        this.stall = stall;
        this.session = session;
        this.observer = observer;
        check = new SubscriptionCheck(session.ledger.findings());
        positions = queries.stream().map(SubscriptionCheck.Position::new).toList();
    }

    Subscription subscribe() {
        return subscribe(stall == null ? session.client : stall.client());
    }

    Subscription subscribe(MillraceClient client) {
        List<Cursor> cursors = positions.stream()
                .map(position -> Cursor.fromStart(session.nameOf(position.query())))
                .toList();
        Subscription subscription = client.subscribe(cursors, this);
        session.watch("a subscription", subscription.done());
        return subscription;
    }

    long progress() {
        return check.progress();
    }

    long endsAt(int queryIndex) {
        return positions.get(queryIndex).endsAt();
    }

    @Override
    public void onWindow(Window window) {
        long decodedAt = stall != null ? Ledger.UNTIMED : System.currentTimeMillis();
        SubscriptionCheck.Position position = positions.get(window.queryIndex());
        Query query = position.query();
        check.onWindow(position, window.end());
        if (!query.columns().equals(window.columns())) {
            session.ledger.findings().addWrong("query " + query.id() + " has the columns " + window.columns());
        }
        digest.begin(window.start(), window.partial());
        for (int row = 0; row < window.rowCount(); row++) {
            for (int column = 0; column < window.columnCount(); column++) {
                addValue(window, row, column);
            }
        }
        session.ledger.addWindow(query, window.end(), digest.hash(), window.rowCount(), window.gap(), decodedAt);
        if (window.gap()) {
            session.ledger.marks().add("gap", session.nameOf(query), window.start(), window.end());
            noteIfMeasured("gap", query);
        }
        observer.onWindow(query, window);
    }

    @Override
    public void onLoss(String query, long from, long to) {
        session.ledger.marks().add("lost", query, from, to);
        positionsOf(query).forEach(position -> noteIfMeasured("lost", position.query()));
    }

    private void noteIfMeasured(String kind, Query query) {
        if (query instanceof MeasuredQuery) {
            session.ledger.marks().addOnMeasuredTime(kind);
        }
    }

    @Override
    public void onShort(String query, Notice notice) {
        session.ledger.marks().add(notice.cause().word() + "_notice", query, notice.from(), notice.to());
    }

    @Override
    public void onRepeatedWindow(String query, long end) {
        session.ledger.findings().addWrong(query + ": the window ending at " + end + " came again, or out of order");
    }

    @Override
    public void onProgress(long progress) {
        check.onProgress(progress);
        if (stall != null) {
            stall.waitOut();
        }
    }

    @Override
    public void onQueryEnded(String query, long endsAt) {
        positionsOf(query).forEach(position -> check.onEnd(position, endsAt));
    }

    /** The run goes on, so that all other answers are checked, and fails at its end. */
    @Override
    public void onQueryError(String query, MillraceException error) {
        observer.say(query + " has stopped: " + error.getMessage());
        positionsOf(query).forEach(position -> session.ledger.addStop(position.query(), check.onStop(position)));
    }

    private Stream<SubscriptionCheck.Position> positionsOf(String query) {
        return positions.stream()
                .filter(position -> session.nameOf(position.query()).equals(query));
    }

    private void addValue(Window window, int row, int column) {
        switch (window.kind(row, column)) {
            case LONG -> digest.add((double) window.getLong(row, column));
            case DOUBLE -> digest.add(window.getDouble(row, column));
            case NULL -> digest.addValue(null);
            case BOOLEAN, TEXT -> digest.addValue(String.valueOf(window.get(row, column)));
        }
    }
}
