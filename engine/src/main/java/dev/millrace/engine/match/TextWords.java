package dev.millrace.engine.match;

/**
 * The start of the rest of a text as a number. Among texts that agree up to some offset, a later text never has a smaller word. So a
 * range of text is the prefix that its ends share and a range of words.
 */
final class TextWords {
    private static final int BYTES = 7;

    /** Characters below this take a byte, and the others three. */
    private static final char NARROW = 0x7F;

    private TextWords() {}

    static long of(String text, int offset) {
        long word = 0;
        int room = BYTES;
        for (int at = offset; at < text.length() && room > 0; at++) {
            char next = text.charAt(at);
            if (next < NARROW) {
                word |= (next + 1L) << (Byte.SIZE * --room);
            } else {
                // From the surrogates on, UTF-16 units are not in the order of their code points.
                long wide = 0x800000 | Math.min(next, Character.MIN_SURROGATE);
                word |= room >= 3 ? wide << (Byte.SIZE * (room - 3)) : wide >>> (Byte.SIZE * (3 - room));
                room = next >= Character.MIN_SURROGATE ? 0 : room - 3;
            }
        }
        return word;
    }

    /** Whether no other text with the same beginning has this one's word. */
    static boolean isWhole(String text, int offset) {
        return text.length() - offset < BYTES && text.chars().skip(offset).allMatch(next -> next < NARROW);
    }

    /** Where to read the word, given how far the ends agree. Fewer offsets mean fewer dimensions. */
    static int offsetFor(String prefix) {
        int offset = prefix.length();
        return offset % 2 == 1 && prefix.charAt(offset - 1) < NARROW ? offset - 1 : offset;
    }
}
