package dev.millrace.cluster.view;

import dev.millrace.engine.expression.Like;
import dev.millrace.records.Name;
import java.util.Locale;

/** The {@code LIKE} of {@code SHOW} and of a sink. It ignores case, as most names do. */
public final class NamePattern {
    private static final char ESCAPE = '\\';

    private final String text;
    private final Like like;

    public NamePattern(String written) {
        text = written.toLowerCase(Locale.ROOT);
        like = new Like(text, ESCAPE);
    }

    public boolean matches(Name name) {
        return like.matches(name.written().toLowerCase(Locale.ROOT));
    }

    /** With {@code %} in place of each wildcard, and no escapes. */
    public String literals() {
        StringBuilder out = new StringBuilder();
        for (int symbol : Like.symbols(text, ESCAPE)) {
            out.appendCodePoint(symbol < 0 ? '%' : symbol);
        }
        return out.toString();
    }
}
