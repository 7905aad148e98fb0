package dev.millrace.engine.expression;

/** SQL's order of text: by code point. {@link String#compareTo} differs, since it compares UTF-16 units. */
public final class TextOrder {
    private TextOrder() {}

    public static int compare(String left, String right) {
        int shared = Math.min(left.length(), right.length());
        for (int i = 0; i < shared; i++) {
            if (left.charAt(i) != right.charAt(i)) {
                return Integer.compare(left.codePointAt(i), right.codePointAt(i));
            }
        }
        return Integer.compare(left.length(), right.length());
    }
}
