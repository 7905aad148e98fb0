package dev.millrace.sql.catalog;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.plan.SessionFacts;
import dev.millrace.sql.syntax.Outline;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;

/**
 * A SELECT on the system catalogs, in H2's SQL.
 *
 * @param tables those that it reads. One of {@code information_schema} goes by its own name alone
 */
public record CatalogQuery(String sql, Set<String> tables) {
    /** The table with one row and no use for its column, which stands in for a missing FROM. */
    public static final String ONE_ROW = "one_row";

    /** Clients' own queries are under 8 KiB and 40 rules deep. The library's stack and its planning grow with both. */
    private static final int MOST_CHARS = 16 << 10;

    /** A cast or a function is written out at up to ten times its length. */
    private static final int MOST_WRITTEN_CHARS = 64 << 10;

    static final int MOST_DEPTH = 100;

    /** Whether a statement reads a catalog. A user's own name may begin with {@code pg_} too. */
    public static boolean isOnCatalogs(Outline statement, Set<String> known) {
        return statement.sources().stream()
                .anyMatch(name -> name.equals("pg_catalog")
                        || name.equals("information_schema")
                        || (name.startsWith("pg_") && (known.contains(name) || QueryWriter.EMPTY.contains(name))));
    }

    /** For a text that is known to be cheap. */
    public static CatalogQuery translate(String text, Set<String> known, SessionFacts facts) {
        return translate(text, known, facts, bytes -> {});
    }

    /**
     * The known tables are those that have rows. Nothing of the parse outlasts the call.
     *
     * @param hold told of the memory that the parser takes, as it goes. It may throw, to end the parse
     */
    public static CatalogQuery translate(String text, Set<String> known, SessionFacts facts, LongConsumer hold) {
        if (text.length() > MOST_CHARS) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED, "a query on the catalogs may have at most " + MOST_CHARS + " characters");
        }
        QueryWriter writer = new QueryWriter(known, facts);
        CatalogSqlParser.QueryContext query =
                new BoundedParser(tokensOf(text), hold).statement().query();
        String sql = writer.write(query);
        if (sql.length() > MOST_WRITTEN_CHARS) {
            throw SqlErrors.pastLimit(
                    query.start, MOST_WRITTEN_CHARS, "characters in a translated query on the catalogs");
        }
        return new CatalogQuery(sql, writer.tablesRead());
    }

    static MillraceException unsupported(Token place, String what) {
        return SqlErrors.bad(place, SqlErrors.quote(what) + " is not supported in a query on the catalogs");
    }

    /** {@code OPERATOR(pg_catalog.=)} becomes the operator alone. */
    private static List<Token> tokensOf(String text) {
        List<Token> tokens = new ArrayList<>(new CatalogSqlLexer(CharStreams.fromString(text)).getAllTokens());
        for (int at = 0; at + 5 < tokens.size(); at++) {
            if (Tokens.keyword(tokens.get(at)).equals("OPERATOR")
                    && tokens.get(at + 1).getText().equals("(")) {
                tokens.remove(at + 5);
                tokens.subList(at, at + 4).clear();
            }
        }
        return tokens;
    }
}
