package dev.millrace.sql.syntax;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.syntax.SqlParser.StatementContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Parses a request one statement at a time, so that only one statement's tokens and tree are ever in memory. */
public final class StatementReader {
    /**
     * How deep anything may recurse over an expression's tree, in which an operator or a pair of parentheses is at most
     * two nodes. A chain such as 1 + 1 + 1 is parsed in a loop, so its tree can be deeper than this.
     */
    public static final int MAX_TREE_DEPTH = 2 * (Limits.EXPRESSION_DEPTH + 1);

    private static final Set<String> SCHEMAS = Set.of("PUBLIC", "\"PUBLIC\"", "PG_CATALOG");

    private final String request;
    private final SqlLexer lexer;
    private final StrictParser parser = new StrictParser();
    private final List<Token> tokens = new ArrayList<>();

    public StatementReader(String request) {
        if (exceedsInUtf8(request, 0, request.length(), Limits.SQL_REQUEST_BYTES)) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the request is over the limit of " + Limits.SQL_REQUEST_BYTES + " bytes");
        }
        this.request = request;
        lexer = new SqlLexer(new RequestText(request));
    }

    /** Null once there are no more. */
    public @Nullable StatementContext next() {
        readTokens();
        if (tokens.isEmpty()) {
            return null;
        }
        checkLength();
        return parser.parse(tokens);
    }

    /** The next statement's tokens, until the next call. It is empty once there are no more. */
    List<Token> skim() {
        readTokens();
        return tokens;
    }

    /** The next statement, which must be there and begin with SELECT. */
    public SqlParser.ReadContext nextRead() {
        readTokens();
        checkLength();
        for (int at = 1; at < tokens.size(); at++) {
            SyntaxErrors.checkFitForRead(tokens.get(at), tokens.get(at - 1), tokens.get(Math.max(0, at - 2)));
        }
        return parser.parseRead(withoutSchemas());
    }

    /** There is one schema, so naming it says nothing. An alias of that name qualifies only what is in FROM anyway. */
    private List<Token> withoutSchemas() {
        List<Token> kept = new ArrayList<>();
        for (int at = 0; at < tokens.size(); at++) {
            boolean isSchema = SCHEMAS.contains(Tokens.keyword(tokens.get(at)))
                    && at + 1 < tokens.size()
                    && tokens.get(at + 1).getText().equals(".");
            if (isSchema) {
                at++;
            } else {
                kept.add(tokens.get(at));
            }
        }
        return kept;
    }

    /** The latest statement as written, without the space and comments around it. */
    public String text() {
        return request.substring(start(), end());
    }

    private void readTokens() {
        tokens.clear();
        int nesting = 0;
        boolean hasPattern = false;
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            if (token.getType() == SqlLexer.SEMICOLON) {
                if (tokens.isEmpty()) {
                    continue;
                }
                return;
            }
            tokens.add(token);
            if (tokens.size() > Limits.STATEMENT_BYTES) {
                checkLength();
            }
            switch (token.getType()) {
                case SqlLexer.OPEN -> nesting++;
                case SqlLexer.CLOSE -> nesting--;
                case SqlLexer.MATCH_RECOGNIZE -> hasPattern = true;
                case SqlLexer.OPEN_BRACE, SqlLexer.CLOSE_BRACE, SqlLexer.QUESTION, SqlLexer.DOLLAR -> {
                    if (!hasPattern) {
                        throw mistake(token);
                    }
                }
                case SqlLexer.UNCLOSED, SqlLexer.STRAY, SqlLexer.MALFORMED_NUMBER -> throw mistake(token);
                default -> {}
            }
            if (nesting > Limits.NESTING_DEPTH) {
                throw SqlErrors.pastLimit(token, Limits.NESTING_DEPTH, "nested parentheses");
            }
        }
    }

    private MillraceException mistake(Token token) {
        return SyntaxErrors.isOfSink(tokens) ? SyntaxErrors.inSink(token) : SyntaxErrors.badToken(token);
    }

    private void checkLength() {
        if (exceedsInUtf8(request, start(), end(), Limits.STATEMENT_BYTES)) {
            throw SqlErrors.pastLimit(tokens.get(0), Limits.STATEMENT_BYTES, "bytes in a statement");
        }
    }

    private int start() {
        return tokens.get(0).getStartIndex();
    }

    private int end() {
        return tokens.get(tokens.size() - 1).getStopIndex() + 1;
    }

    private static boolean exceedsInUtf8(String text, int start, int end, int limitBytes) {
        if (end - start <= limitBytes / 3) {
            return false;
        }
        long bytes = 0;
        for (int i = start; i < end; i++) {
            char unit = text.charAt(i);
            bytes += unit < 0x80 ? 1 : unit < 0x800 || Character.isSurrogate(unit) ? 2 : 3;
        }
        return bytes > limitBytes;
    }
}
