package dev.millrace.mqtt;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The saved messages that the broker may send again, described in the little room that a position has. A broker reads acknowledgments in
 * order, so those that it resends are some last part of them.
 *
 * @param reach of so many packet ids before the last message's, each is of a saved message or, if it is whole, seemed to be skipped
 * @param isWhole whether all of them lie within that reach
 * @param tails the likeliest last parts, the shortest first
 */
record Unconfirmed(long reach, boolean isWhole, List<Tail> tails) {
    static final Unconfirmed NONE = new Unconfirmed(0, true, List.of());
    static final int MOST_TAILS = 4;
    static final String FORM = "[W-]( [0-9a-z]{1,5}:[0-9a-z]{1,8})*";

    /** Some messages, by a checksum of their topics and payloads. Their ids and their order play no part in it. */
    record Tail(int count, long checksum) {
        private static final long MASK = (1L << 40) - 1;

        static Tail of(long... fingerprints) {
            return new Tail(
                    fingerprints.length,
                    Arrays.stream(fingerprints).map(Message::contentIn).sum() & MASK);
        }

        Tail plus(Tail other) {
            return new Tail(count + other.count, (checksum + other.checksum) & MASK);
        }
    }

    static Unconfirmed parse(long reach, String text) {
        return new Unconfirmed(
                reach,
                !text.startsWith("-"),
                Arrays.stream(text.split(" ", -1))
                        .skip(1)
                        .map(tail -> tail.split(":", -1))
                        .map(parts -> new Tail(
                                Integer.parseInt(parts[0], Character.MAX_RADIX),
                                Long.parseLong(parts[1], Character.MAX_RADIX)))
                        .toList());
    }

    /** Whether some id within the reach is of no saved message. */
    boolean hasGaps() {
        return isWhole && !tails.isEmpty() && tails.get(tails.size() - 1).count() <= reach;
    }

    /** All but the reach. */
    String text() {
        return tails.stream()
                .map(tail -> " " + Integer.toString(tail.count, Character.MAX_RADIX) + ":"
                        + Long.toString(tail.checksum, Character.MAX_RADIX))
                .collect(Collectors.joining("", isWhole ? "W" : "-", ""));
    }
}
