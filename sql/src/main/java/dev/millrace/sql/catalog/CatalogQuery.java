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
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;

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

    static final int MOST_DEPTH = 100;

    /** Whether a statement reads a catalog. A user's own name may begin with {@code pg_} too. */
    public static boolean isOnCatalogs(Outline statement, Set<String> known) {
        return statement.sources().stream()
                .anyMatch(name -> name.equals("pg_catalog")
                        || name.equals("information_schema")
                        || (name.startsWith("pg_") && (known.contains(name) || QueryWriter.EMPTY.contains(name))));
    }

    /** The known tables are those that have rows. */
    public static CatalogQuery translate(String text, Set<String> known, SessionFacts facts) {
        if (text.length() > MOST_CHARS) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED, "a query on the catalogs may have at most " + MOST_CHARS + " characters");
        }
        QueryWriter writer = new QueryWriter(known, facts);
        return new CatalogQuery(writer.write(parse(text).query()), writer.tablesRead());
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

    private static CatalogSqlParser.StatementContext parse(String text) {
        CatalogSqlParser parser = new CatalogSqlParser(new CommonTokenStream(new ListTokenSource(tokensOf(text)))) {
            @Override
            public void enterRecursionRule(ParserRuleContext context, int state, int rule, int precedence) {
                checkDepth(context);
                super.enterRecursionRule(context, state, rule, precedence);
            }

            @Override
            public void enterRule(ParserRuleContext context, int state, int rule) {
                checkDepth(context);
                super.enterRule(context, state, rule);
            }

            private void checkDepth(ParserRuleContext context) {
                if (context.depth() > MOST_DEPTH) {
                    throw SqlErrors.pastLimit(getCurrentToken(), MOST_DEPTH, "levels in a query on the catalogs");
                }
            }
        };
        parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
        parser.removeErrorListeners();
        parser.addErrorListener(new BaseErrorListener() {
            @Override
            public void syntaxError(
                    Recognizer<?, ?> from,
                    Object found,
                    int line,
                    int column,
                    String message,
                    RecognitionException cause) {
                throw unsupported((Token) found, ((Token) found).getText());
            }
        });
        return parser.statement();
    }
}
