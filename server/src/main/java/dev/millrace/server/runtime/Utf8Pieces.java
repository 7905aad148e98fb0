package dev.millrace.server.runtime;

/** Cuts a text so that its pieces can be encoded one by one. */
public final class Utf8Pieces {
    private Utf8Pieces() {}

    /** The end of a piece of about so many characters. It is never inside a surrogate pair. */
    public static int endOfPiece(String text, int from, int chars) {
        int end = Math.min(text.length(), from + chars);
        return end < text.length() && Character.isHighSurrogate(text.charAt(end - 1)) ? end + 1 : end;
    }
}
