package dev.millrace.cluster.log;

import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Ack;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;

/** One request's checked rows, with the way to answer it. */
record Parcel(Bytes rows, Submission.Request request, Answer answer) {
    /** Exactly one of these is called, once. */
    interface Answer {
        /** The watermark is the one that judged the rows. */
        void acknowledge(Ack ack, long watermark);

        void fail(MillraceException error);
    }
}
