package dev.millrace.sql.planner;

import dev.millrace.records.EncodedRows;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Regex;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.List;
import org.antlr.v4.runtime.Token;

/**
 * Bounds the depth and size of plans, which later steps walk recursively. Short text can spell a large plan, since
 * BETWEEN, IN, CASE and aliases repeat an operand. So an expression is measured as it is built, by {@link TermCounts},
 * and charged once it is whole.
 */
final class PlanBudget {
    private static final int CHARS_PER_TERM = 16;

    /** A text is stored and sent again for each time that it stands in a plan. */
    private static final int LITERAL_CHARS_PER_TERM = 64;

    private int level = Integer.MAX_VALUE;
    private int statementTerms;
    private int requestTerms;
    private int requestRows;
    private int requestRowBytes;

    /** The highest level whose rules the present statement's plan may follow. */
    int level() {
        return level;
    }

    void limitLevel(int level) {
        this.level = level;
    }

    void startStatement() {
        level = Integer.MAX_VALUE;
        statementTerms = 0;
    }

    Expr charge(Expr expr, Token place) {
        walk(expr, 0, place);
        return expr;
    }

    /** Counts rows that the request writes to a table. */
    void chargeRows(EncodedRows rows, Token place) {
        requestRows += rows.rowCount();
        requestRowBytes += rows.bytes().length();
        checkRows(requestRows, place);
        checkRowBytes(requestRowBytes, place);
    }

    static void checkTerms(long terms, Token place) {
        if (terms > Limits.STATEMENT_TERMS) {
            throw SqlErrors.pastLimit(place, Limits.STATEMENT_TERMS, "terms in a query's plan");
        }
    }

    static int termsOfLeaf(Expr leaf) {
        return 1 + (leaf instanceof Expr.TextLiteral text ? text.value().length() / LITERAL_CHARS_PER_TERM : 0);
    }

    static void checkRows(int rows, Token place) {
        RequestPlanner.checkCount(
                rows, Limits.SQL_TABLE_ROWS, "rows of tables in one request; send more through ingest", place);
    }

    static void checkRowBytes(int bytes, Token place) {
        RequestPlanner.checkCount(
                bytes, Limits.SQL_TABLE_BYTES, "bytes of rows in one request; send more through ingest", place);
    }

    private void walk(Expr expr, int depth, Token place) {
        statementTerms += termsOfLeaf(expr);
        checkTerms(statementTerms, place);
        RequestPlanner.checkCount(++requestTerms, Limits.SQL_REQUEST_TERMS, "terms in one request's plans", place);
        if (expr instanceof Expr.Call call) {
            if (depth == Limits.EXPRESSION_DEPTH) {
                throw SqlErrors.tooDeep(place);
            }
            requestTerms += call.operator() == Operator.FUNCTION ? hiddenTerms(call) : 0;
            for (Expr operand : call.operands()) {
                walk(operand, depth + 1, place);
            }
        }
    }

    /** A zone's name stands for all its rules, and a short pattern for all its repeats. */
    private static int hiddenTerms(Expr.Call function) {
        List<Expr> arguments = Scalar.argumentsOf(function);
        if (Scalar.of(function).family == Scalar.Family.REGEX) {
            return Regex.sizeOf(((Expr.TextLiteral) arguments.get(1)).value());
        }
        return arguments.stream()
                .mapToInt(argument ->
                        argument instanceof Expr.TextLiteral text ? text.value().length() / CHARS_PER_TERM : 0)
                .sum();
    }
}
