package dev.millrace.records.text;

import dev.millrace.records.MillraceException;
import java.time.LocalDateTime;
import java.time.zone.ZoneOffsetTransition;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the order of one column's local times which copy of a repeated hour each is in. Two orders prove it, in a file
 * that runs forwards or backwards: the times turn back once within the hour, or each stands twice in a row where the time
 * before the hour stood once. Any other order is refused, since equal times may as well be those of several meters.
 */
final class RepeatedHours {
    private enum Order {
        UNKNOWN,
        ONE_AFTER_THE_OTHER,
        SIDE_BY_SIDE
    }

    private @Nullable LocalDateTime previous;

    /** How many rows on end have had the previous time. */
    private long copies;

    /** Null outside a repeated hour. The fields below it describe the way through that hour. */
    private @Nullable ZoneOffsetTransition hour;

    private String firstText = "";
    private boolean backwards;
    private boolean oneRowEach;
    private Order order = Order.UNKNOWN;

    /** Whether times that were given may yet prove to be guesses. */
    boolean isInDoubt() {
        return hour != null;
    }

    /** Takes a time that came once. */
    void pass(LocalDateTime local) {
        leave(local);
        note(local);
    }

    boolean isSecond(String text, LocalDateTime local, ZoneOffsetTransition repeated) {
        if (repeated.equals(hour) && previous != null) {
            step(backwards ? previous.compareTo(local) : local.compareTo(previous));
        } else {
            leave(local);
            hour = repeated;
            firstText = text;
            backwards = previous != null && previous.isAfter(local);
            oneRowEach = copies == 1;
            order = Order.UNKNOWN;
        }
        note(local);
        boolean laterInFile = order == Order.SIDE_BY_SIDE ? copies == 2 : order == Order.ONE_AFTER_THE_OTHER;
        return laterInFile != backwards;
    }

    /** @param next null at the file's end */
    void leave(@Nullable LocalDateTime next) {
        if (hour != null) {
            require(order == Order.ONE_AFTER_THE_OTHER || (order == Order.SIDE_BY_SIDE && copies == 2));
            require(next == null || next.isBefore(hour.getDateTimeAfter()) == backwards);
            hour = null;
        }
    }

    /** @param direction positive if the time has moved the way that the file runs */
    private void step(int direction) {
        if (order == Order.SIDE_BY_SIDE) {
            require(copies == 1 ? direction == 0 : direction > 0);
        } else if (direction < 0) {
            require(order == Order.UNKNOWN);
            order = Order.ONE_AFTER_THE_OTHER;
        } else if (direction == 0 && oneRowEach && order == Order.UNKNOWN) {
            order = Order.SIDE_BY_SIDE;
        }
        oneRowEach = false;
    }

    private void note(LocalDateTime local) {
        copies = local.equals(previous) ? copies + 1 : 1;
        previous = local;
    }

    private void require(boolean proven) {
        if (!proven) {
            throw doubt();
        }
    }

    private MillraceException doubt() {
        return TextValues.refuse(
                firstText,
                "begins an hour that came twice, and the order of its rows does not show which copy each is in. If the"
                        + " file has one copy, give --repeated-hour first or second. Otherwise sort it by meter and then"
                        + " as it was measured, or write that hour's times with their offsets");
    }
}
