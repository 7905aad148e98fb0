package dev.millrace.sql.catalog;

import dev.millrace.records.Name;
import dev.millrace.sql.syntax.Tokens;
import java.util.Locale;
import org.antlr.v4.runtime.Token;

/** Reads PostgreSQL's names and strings, and writes H2's. */
final class Names {
    private Names() {}

    static String of(Token token) {
        return token.getType() == CatalogSqlLexer.QUOTED_NAME
                ? Tokens.unquote(token)
                : token.getText().toLowerCase(Locale.ROOT);
    }

    /** Without its schema or table. */
    static String last(CatalogSqlParser.PathContext path) {
        return of(path.stop);
    }

    /** Of an escape string, clients use only {@code \n}. */
    static String textOf(Token string) {
        String written = string.getText();
        String text = written.substring(written.indexOf('\'') + 1, written.length() - 1)
                .replace("''", "'");
        return written.charAt(0) == '\'' ? text : text.replace("\\n", "\n").replace("\\\\", "\\");
    }

    static String quoted(String name) {
        return new Name(name, true).sql();
    }

    static String string(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
