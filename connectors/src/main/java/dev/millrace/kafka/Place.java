package dev.millrace.kafka;

import dev.millrace.client.Cursor;
import java.util.OptionalLong;

/**
 * How far a query has been written to Kafka.
 *
 * <pre>text = after [" " (noticesAfter | "-") " " (life | "-") [" " witness]]</pre>
 *
 * Release 0.3.0 and earlier stored only the first number. What has been {@link Told} changes seldom, and is stored apart.
 */
record Place(long after, OptionalLong noticesAfter, OptionalLong life, OptionalLong witness, Told told) {
    private static final String UNKNOWN = "-";

    /** The cursor must have an {@code after}. */
    static Place of(Cursor cursor, Told told) {
        return new Place(cursor.after().orElseThrow(), cursor.noticesAfter(), cursor.life(), cursor.witness(), told);
    }

    /** Throws {@link IllegalArgumentException} if it is no such text. */
    static Place parse(String text) {
        String[] parts = (text.contains(" ") ? text : text + " - -").split(" ", -1);
        if (parts.length != 3 && parts.length != 4) {
            throw new IllegalArgumentException(text);
        }
        return new Place(
                Long.parseLong(parts[0]),
                numberIn(parts[1]),
                numberIn(parts[2]),
                numberIn(parts.length > 3 ? parts[3] : UNKNOWN),
                Told.NOTHING);
    }

    String text() {
        return after + " " + textOf(noticesAfter) + " " + textOf(life)
                + (witness.isPresent() ? " " + witness.getAsLong() : "");
    }

    Cursor cursorOf(String query) {
        return new Cursor(query, OptionalLong.of(after), false, noticesAfter, life, witness);
    }

    Place with(Told more) {
        return new Place(after, noticesAfter, life, witness, more);
    }

    Place afterWindow(long end) {
        return new Place(end, noticesAfter, life, witness, told);
    }

    Place afterLateNotice(long at) {
        return new Place(after, OptionalLong.of(Math.max(at, noticesAfter.orElse(at))), life, witness, told);
    }

    private static OptionalLong numberIn(String text) {
        return text.equals(UNKNOWN) ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(text));
    }

    private static String textOf(OptionalLong number) {
        return number.isPresent() ? Long.toString(number.getAsLong()) : UNKNOWN;
    }
}
