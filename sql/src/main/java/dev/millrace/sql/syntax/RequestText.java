package dev.millrace.sql.syntax;

import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.misc.Interval;

/**
 * Shows a request to the lexer without copying it. The lexer caches its moves only for ASCII, so every other character
 * appears as a stand-in. Tokens still take their text from the request itself.
 */
final class RequestText implements CharStream {
    private static final char LAST_ASCII = 0x7F;

    /** Some editors begin each file with it, and a request may be several files. */
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    private final String text;
    private int position;

    RequestText(String text) {
        this.text = text;
    }

    /** Looks ahead only, as the lexer does. */
    @Override
    public int LA(int distance) {
        int index = position + distance - 1;
        if (index >= text.length()) {
            return EOF;
        }
        char character = text.charAt(index);
        if (character <= LAST_ASCII) {
            return character;
        }
        return Character.isLetter(character) ? '_' : character == BYTE_ORDER_MARK ? ' ' : LAST_ASCII;
    }

    @Override
    public String getText(Interval interval) {
        return text.substring(interval.a, interval.b + 1);
    }

    @Override
    public void consume() {
        position++;
    }

    @Override
    public int index() {
        return position;
    }

    @Override
    public void seek(int index) {
        position = index;
    }

    @Override
    public int size() {
        return text.length();
    }

    @Override
    public int mark() {
        return 0;
    }

    @Override
    public void release(int marker) {}

    @Override
    public String getSourceName() {
        return UNKNOWN_SOURCE_NAME;
    }
}
