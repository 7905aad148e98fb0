package dev.millrace.cluster.view;

import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.RefusedLines;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What became of a {@link Submission}. Stored by position, so new kinds go last. */
public sealed interface Outcome
        permits Outcome.Refused,
                Outcome.Logged,
                Outcome.Done,
                Outcome.Unknown,
                Outcome.Defined,
                Outcome.Sifted,
                Outcome.Filed,
                Outcome.Screened {
    record Done() implements Outcome {}

    /** No receipt came in time, so it may or may not be applied. Never part of a tick. */
    record Unknown() implements Outcome {}

    /** Nothing was applied. */
    record Refused(ErrorCode code, String message) implements Outcome {
        private static final long RETRY_MS = 1000;

        public MillraceException toException() {
            return new MillraceException(
                    code, message, code == ErrorCode.DISK_FULL || code == ErrorCode.OVERLOADED ? RETRY_MS : 0);
        }
    }

    /** A batch is in the log. Its requests took offsets in turn, apart from the exceptions, which are in order. */
    record Logged(long acceptedAt, long firstOffset, long watermark, List<LeftOut> exceptions) implements Outcome {}

    /**
     * A batch is in the log without some points, which were repeats.
     *
     * @param repeats pairs of a first row and an end, counted in the batch
     */
    record Sifted(Logged logged, int[] repeats) implements Outcome {}

    /** Some of the rows that were left out had lines that were no known repeats. */
    record Screened(Sifted sifted, List<RefusedIn> refused) implements Outcome {}

    record RefusedIn(int request, List<RefusedLines> lines) {}

    record Defined(List<StatementResult> results) implements Outcome {}

    /** Only in the sequencer's state, where it stands for a long reply. */
    record Filed(String key) implements Outcome {}

    /** What ticks store of an {@link Ack}. */
    record FirstReply(
            int accepted,
            long acceptedAt,
            long firstOffset,
            boolean duplicate,
            @Nullable Integer late,
            @Nullable String position) {
        public static FirstReply of(Ack ack) {
            return new FirstReply(
                    ack.accepted(), ack.acceptedAt(), ack.firstOffset(), ack.duplicate(), ack.late(), ack.position());
        }
    }

    /** Why a request of a batch took no offsets: it repeats one that was acknowledged, or else was refused. The watermark is that of the first reply. */
    record LeftOut(
            int request,
            @Nullable FirstReply firstReply,
            long watermark,
            @Nullable Refused refusal) {}
}
