package dev.millrace.judge;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Some rows, and each try to send them, in order. There is at least one try.
 *
 * @param sender the program that sent it, which may use many ids or none
 * @param producer its {@code Producer-Id}
 * @param madeAt when its sender had its oldest row
 * @param stamps one for each row, in measured time
 * @param acceptedAt null if it is not known to be in the log
 */
public record Request(
        String id,
        String stream,
        String sender,
        @Nullable String producer,
        long number,
        long madeAt,
        List<Long> stamps,
        List<Try> tries,
        @Nullable Long acceptedAt) {
    public enum Outcome {
        ACCEPTED,

        /** It was acknowledged as a duplicate. */
        REPEATED,

        /** The node replied with an error. */
        REFUSED,

        /** There was no connection, it broke, or the sender gave up. */
        UNANSWERED
    }

    public record Try(String node, long sentAt, long endedAt, Outcome outcome) {
        boolean wasAnswered() {
            return outcome != Outcome.UNANSWERED;
        }

        boolean wasAcknowledged() {
            return outcome == Outcome.ACCEPTED || outcome == Outcome.REPEATED;
        }
    }

    long firstSentAt() {
        return tries.get(0).sentAt();
    }

    /** When its sender first heard it acknowledged, or else last heard anything. */
    long settledAt() {
        return tries.stream()
                .filter(Try::wasAcknowledged)
                .mapToLong(Try::endedAt)
                .min()
                .orElse(tries.get(tries.size() - 1).endedAt());
    }

    boolean hadLandedBy(long time) {
        return acceptedAt != null && acceptedAt <= time;
    }

    /** Its times are given from when it was made. */
    String story() {
        return tries.stream()
                .limit(6)
                .map(each -> "%s at %s from +%d to +%d"
                        .formatted(each.outcome(), each.node(), each.sentAt() - madeAt, each.endedAt() - madeAt))
                .collect(Collectors.joining(
                        ", ",
                        "%s (number %d), made at %d: ".formatted(id, number, madeAt),
                        acceptedAt == null ? "" : "; it landed at +" + (acceptedAt - madeAt)));
    }
}
