package dev.millrace.sql.syntax;

import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.NoViableAltException;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.misc.IntervalSet;

/** Words the lexer's and parser's failures for the person who wrote the statement. */
final class SyntaxErrors {
    private static final int MAX_LISTED = 4;

    /** Words that begin SQL which other systems have. Most are names here, so the parser may fail a token later. */
    private static final Set<String> UNSUPPORTED = Set.of("DISTINCT", "EXCEPT", "INTERSECT", "OFFSET");

    private SyntaxErrors() {}

    static MillraceException badToken(Token token) {
        String text = token.getText();
        return SqlErrors.bad(
                token,
                switch (token.getType()) {
                    case SqlLexer.UNCLOSED -> "this " + text + " is never closed";
                    case SqlLexer.MALFORMED_NUMBER -> SqlErrors.quote(text) + " is not a number";
                    default ->
                        text.charAt(0) > ' ' && text.charAt(0) <= '~'
                                ? "unexpected character " + SqlErrors.quote(text)
                                : String.format(Locale.ROOT, "unexpected character U+%04X", (int) text.charAt(0));
                });
    }

    /** Whether the statement that begins with these tokens may hold a secret, so that no error may quote it. */
    static boolean isOfSink(List<Token> first) {
        int kind = first.size() > 3 && first.get(1).getType() == SqlLexer.OR ? 3 : 1;
        return first.size() > kind
                && first.get(kind).getType() == SqlLexer.SINK
                && Set.of(SqlLexer.CREATE, SqlLexer.ALTER).contains(first.get(0).getType());
    }

    static MillraceException inSink(Token place) {
        return SqlErrors.bad(
                place,
                "write CREATE SINK name FROM query WITH (connector = 'http', url = '...', format = '...'), with each value in single quotes and with ALARMS LIKE 'pattern' in place of the query for many alarms,"
                        + " or ALTER SINK name PAUSE or RESUME");
    }

    /** A subquery can stand only in FROM. */
    static void checkFitForRead(Token token, Token previous, Token twoBefore) {
        if (token.getType() == SqlLexer.JOIN) {
            throw SqlErrors.unfitForRead(token, "JOIN");
        } else if (previous.getType() == SqlLexer.MATCH_RECOGNIZE && token.getType() == SqlLexer.OPEN) {
            throw SqlErrors.unfitForRead(previous, "MATCH_RECOGNIZE");
        } else if (token.getType() == SqlLexer.SELECT && twoBefore.getType() != SqlLexer.FROM) {
            throw SqlErrors.unfitForRead(token, "a second SELECT outside FROM");
        }
    }

    static MillraceException unexpected(RecognitionException error, TokenStream tokens) {
        Token found = error.getOffendingToken();
        if (found.getTokenIndex() <= 1 && error.getCtx() instanceof SqlParser.StatementContext) {
            return SqlErrors.bad(
                    found,
                    "a statement starts with CREATE STREAM, CREATE QUERY, ALTER STREAM, DROP STREAM, DROP QUERY,"
                            + " CREATE TABLE, ALTER TABLE, INSERT, UPDATE, DELETE, DROP TABLE, CREATE ALARM, CREATE SINK, SHOW, DESCRIBE or EXPLAIN");
        }
        if (isOfSink(IntStream.range(0, Math.min(4, found.getTokenIndex()))
                .mapToObj(tokens::get)
                .toList())) {
            return inSink(found);
        }
        Token previous = tokens.get(found.getTokenIndex() - 1);
        for (Token suspect : List.of(found, previous)) {
            String word = suspect.getText().toUpperCase(Locale.ROOT);
            if (UNSUPPORTED.contains(word)) {
                return SqlErrors.bad(suspect, word + " is not supported");
            }
            MillraceException foreignJoin = ForeignJoins.at(suspect, tokens);
            if (foreignJoin != null) {
                return foreignJoin;
            }
        }
        String what = found.getType() == Token.EOF ? "end of the statement" : SqlErrors.quote(found.getText());
        String message = "unexpected " + what + " after " + SqlErrors.quote(previous.getText());
        // After looking ahead, the parser knows only what it expected where it began.
        boolean lookedAhead = error instanceof NoViableAltException choice
                && choice.getStartToken().getTokenIndex() != found.getTokenIndex();
        return SqlErrors.bad(found, lookedAhead ? message : message + advice(error.getExpectedTokens(), found));
    }

    private static String advice(IntervalSet expected, Token found) {
        if (expected.contains(SqlLexer.IDENTIFIER) && !expected.contains(SqlLexer.FROM)) {
            boolean reserved = found.getType() != Token.EOF
                    && Character.isLetter(found.getText().charAt(0));
            return (expected.contains(SqlLexer.CASE) ? "; expected an expression" : "; expected a name")
                    + (reserved ? " (a reserved word needs double quotes to be a name)" : "");
        }
        if (expected.size() > MAX_LISTED || expected.contains(Token.EOF)) {
            return "";
        }
        return expected.toList().stream()
                .map(SyntaxErrors::describe)
                .collect(Collectors.joining(" or ", "; expected ", ""));
    }

    private static String describe(int tokenType) {
        return switch (tokenType) {
            case SqlLexer.STRING -> "text in single quotes";
            case SqlLexer.INTEGER -> "an integer";
            case SqlLexer.DECIMAL -> "a decimal";
            default -> SqlLexer.VOCABULARY.getDisplayName(tokenType);
        };
    }
}
