package dev.millrace.mqtt;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The saved messages that the broker may send again, described in the little room that a position has. A broker reads acknowledgments in
 * order, so those that it resends are some last part of them.
 *
 * @param reach of so many packet ids before the last message's, each is of a saved message or seemed to be skipped
 * @param isWhole whether all of them lie within that reach
 * @param tails the likeliest last parts, the shortest first
 * @param gaps all the ids that seemed to be skipped, unless it reaches too far for any of them to be merely late
 */
record Unconfirmed(long reach, boolean isWhole, List<Tail> tails, List<Gap> gaps) {
    static final Unconfirmed NONE = new Unconfirmed(0, true, List.of(), List.of());
    static final Unconfirmed UNKNOWN = new Unconfirmed(0, false, List.of(), List.of());
    static final int MOST_TAILS = 4;
    static final int MOST_GAPS = 3;
    static final String FORM = "[W-]( [0-9a-z]{1,5}:[0-9a-z]{1,8}| [0-9a-z]{1,3}-[0-9a-z]{1,3})*";

    /** Some ids, by how many steps each of the outer two is before the last message's. */
    record Gap(long nearest, long furthest) {}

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
                pairsIn(text, ":").map(pair -> new Tail((int) pair[0], pair[1])).toList(),
                pairsIn(text, "-").map(pair -> new Gap(pair[0], pair[1])).toList());
    }

    /** Whether the id that is so many steps before the last message's may be of one that was late, and so is not saved. */
    boolean lacks(long stepsToLast) {
        return gaps.stream().anyMatch(gap -> gap.nearest <= stepsToLast && stepsToLast <= gap.furthest);
    }

    /** All but the reach. */
    String text() {
        return Stream.concat(
                        tails.stream().map(tail -> pairOf(tail.count, ":", tail.checksum)),
                        gaps.stream().map(gap -> pairOf(gap.nearest, "-", gap.furthest)))
                .collect(Collectors.joining("", isWhole ? "W" : "-", ""));
    }

    private static String pairOf(long one, String sign, long other) {
        return " " + Long.toString(one, Character.MAX_RADIX) + sign + Long.toString(other, Character.MAX_RADIX);
    }

    private static Stream<long[]> pairsIn(String text, String sign) {
        return Arrays.stream(text.split(" ", -1))
                .skip(1)
                .filter(pair -> pair.contains(sign))
                .map(pair -> Arrays.stream(pair.split(sign, -1))
                        .mapToLong(number -> Long.parseLong(number, Character.MAX_RADIX))
                        .toArray());
    }
}
