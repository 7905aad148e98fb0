package dev.millrace.bench.check;

import dev.millrace.bench.workload.Query;

/** Checks the order of one subscription's lines as they arrive. One thread at a time may report lines to it. */
public final class SubscriptionCheck {
    public static final long NOT_ENDED = -1;
    public static final long STOPPED = -2;

    /** One followed query's place in the subscription. */
    public static final class Position {
        private final Query query;
        private long lastEnd;
        private volatile long endsAt = NOT_ENDED;

        public Position(Query query) {
            this.query = query;
        }

        public Query query() {
            return query;
        }

        /** What the subscription said when the query was dropped, {@link #STOPPED} or {@link #NOT_ENDED}. */
        public long endsAt() {
            return endsAt;
        }
    }

    private final Findings findings;
    private volatile long progress;

    public SubscriptionCheck(Findings findings) {
        this.findings = findings;
    }

    public void onWindow(Position position, long end) {
        if (end <= position.lastEnd) {
            reject(position, end, "came after the one ending at " + position.lastEnd);
        } else if (end <= progress) {
            reject(position, end, "came after progress " + progress);
        } else if (position.endsAt != NOT_ENDED) {
            reject(position, end, "came after the query's last line");
        }
        position.lastEnd = Math.max(position.lastEnd, end);
    }

    public void onProgress(long time) {
        if (time < progress) {
            findings.addWrong("progress fell from " + progress + " to " + time);
        } else {
            progress = time;
        }
    }

    public void onEnd(Position position, long endsAt) {
        if (position.endsAt != NOT_ENDED) {
            findings.addWrong("query " + position.query.id() + " ended twice");
        }
        position.endsAt = endsAt;
    }

    /** Ends a query that got an error. Returns the time up to which the subscription had vouched for its windows. */
    public long onStop(Position position) {
        onEnd(position, STOPPED);
        return Math.max(position.lastEnd, progress);
    }

    public long progress() {
        return progress;
    }

    private void reject(Position position, long end, String why) {
        findings.addWrong("query " + position.query.id() + ": the window ending at " + end + " " + why);
    }
}
