package dev.millrace.cluster.log;

import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.BitSet;

/** One request's checked rows, with the way to answer it. For the sender and the median, see {@link Submission.StampedBatch}. */
record ParsedRequest(Bytes rows, Submission.Request request, long sender, long median, Answer answer) {
    /** What it takes on its way, in the batch and in the submission. */
    int bytes() {
        Condition condition = request.number() == null ? null : request.number().condition();
        if (condition instanceof Condition.SeriesPoints lines) {
            return rows.length() + lines.bytes();
        } else if (condition instanceof Condition.StampedPoints stamped) {
            return rows.length() + stamped.points().bytes() + Long.BYTES * stamped.stamps().length;
        }
        return rows.length()
                + (condition instanceof Condition.Points points
                        ? points.fingerprints().length()
                        : 0);
    }

    /** Exactly one of these is called, once. */
    interface Answer {
        /**
         * The request is in the log, now or from before.
         *
         * @param watermark the one that judged the rows
         * @param repeats the request's rows that were left out as points that are repeats or were refused
         */
        void acknowledge(Ack ack, long watermark, BitSet repeats);

        void fail(MillraceException error);
    }
}
