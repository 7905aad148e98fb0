package dev.millrace.sql.syntax;

import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/** What tokens spell. */
public final class Tokens {
    private Tokens() {}

    public static Name name(SqlParser.NameContext context) {
        return name(context.start);
    }

    static Name name(Token token) {
        boolean quoted = token.getType() == SqlLexer.QUOTED_NAME;
        String written = quoted ? unquote(token) : token.getText();
        if (written.isEmpty()) {
            throw SqlErrors.bad(token, "a name cannot be empty");
        }
        if (written.codePointCount(0, written.length()) > Limits.NAME_CHARS) {
            throw SqlErrors.pastLimit(token, Limits.NAME_CHARS, "characters in a name");
        }
        return new Name(written, quoted);
    }

    /** The content of a string or a quoted name, in which the quote mark is doubled. */
    public static String unquote(Token token) {
        String text = token.getText();
        String mark = text.substring(0, 1);
        return text.substring(1, text.length() - 1).replace(mark.repeat(2), mark);
    }

    /** A word of the language, in which case never matters. */
    public static String keyword(Token token) {
        return token.getText().toUpperCase(Locale.ROOT);
    }

    /** A part of the statement as written. */
    public static String source(ParserRuleContext context) {
        return context.start
                .getInputStream()
                .getText(Interval.of(context.start.getStartIndex(), context.stop.getStopIndex()));
    }
}
