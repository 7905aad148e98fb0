package dev.millrace.engine.expression;

/** Matches LIKE patterns, in time no worse than the text's length times the pattern's. */
public final class Like {
    static final int NO_ESCAPE = -1;

    private Like() {}

    /** After a mismatch only the latest % takes more text: whatever an earlier one could take, that one can too. */
    public static boolean matches(String text, String pattern, int escape) {
        int inText = 0;
        int inPattern = 0;
        int retryInText = 0;
        int retryInPattern = -1;
        while (inText < text.length()) {
            if (inPattern < pattern.length()) {
                int wanted = pattern.codePointAt(inPattern);
                inPattern += Character.charCount(wanted);
                boolean escaped = wanted == escape;
                if (escaped && inPattern < pattern.length()) {
                    wanted = pattern.codePointAt(inPattern);
                    inPattern += Character.charCount(wanted);
                }
                if (wanted == '%' && !escaped) {
                    if (inPattern == pattern.length()) {
                        return true;
                    }
                    retryInText = inText;
                    retryInPattern = inPattern;
                    continue;
                }
                int found = text.codePointAt(inText);
                if (wanted == found || (wanted == '_' && !escaped)) {
                    inText += Character.charCount(found);
                    continue;
                }
            }
            if (retryInPattern < 0) {
                return false;
            }
            retryInText += Character.charCount(text.codePointAt(retryInText));
            inText = retryInText;
            inPattern = retryInPattern;
        }
        while (escape != '%' && inPattern < pattern.length() && pattern.charAt(inPattern) == '%') {
            inPattern++;
        }
        return inPattern == pattern.length();
    }
}
