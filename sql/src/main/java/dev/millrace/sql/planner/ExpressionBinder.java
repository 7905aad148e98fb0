package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlBaseVisitor;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlLexer;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.SqlParser.ConcatenationContext;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.ConnectiveContext;
import dev.millrace.sql.syntax.StatementReader;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** Turns an expression's parse tree into a checked {@link Expr}. */
final class ExpressionBinder extends SqlBaseVisitor<Expr> {
    private final Resolver scope;
    private Clause clause;
    private int treeDepth;

    ExpressionBinder(Resolver scope, Clause clause) {
        this.scope = scope;
        this.clause = clause;
    }

    Expr bind(ParserRuleContext expression) {
        if (++treeDepth > StatementReader.MAX_TREE_DEPTH) {
            throw SqlErrors.tooDeep(expression.start);
        }
        Expr expr = expression.accept(this);
        treeDepth--;
        return expr;
    }

    private List<Expr> bindAll(Collection<? extends ParserRuleContext> expressions) {
        List<Expr> exprs = new ArrayList<>(expressions.size());
        for (ParserRuleContext expression : expressions) {
            exprs.add(bind(expression));
        }
        return exprs;
    }

    /** A chain leans left in the tree. It is walked in a loop, so that its length is not depth. */
    @Override
    public Expr visitConnective(ConnectiveContext chain) {
        Deque<ConditionContext> operands = new ArrayDeque<>();
        ConditionContext rest = chain;
        while (rest instanceof ConnectiveContext link && link.operator.getType() == chain.operator.getType()) {
            operands.push(link.right);
            rest = link.left;
        }
        operands.push(rest);
        Operator operator = chain.operator.getType() == SqlLexer.AND ? Operator.AND : Operator.OR;
        return Calls.connect(operator, bindAll(operands), chain.operator);
    }

    @Override
    public Expr visitConcatenation(ConcatenationContext chain) {
        Deque<SqlParser.ValueContext> operands = new ArrayDeque<>();
        SqlParser.ValueContext rest = chain;
        while (rest instanceof ConcatenationContext link) {
            operands.push(link.right);
            rest = link.left;
        }
        operands.push(rest);
        return Calls.concatenate(bindAll(operands));
    }

    @Override
    public Expr visitNegation(SqlParser.NegationContext negation) {
        return Calls.not(bind(negation.condition()), negation.start);
    }

    @Override
    public Expr visitTested(SqlParser.TestedContext tested) {
        Expr value = bind(tested.value());
        SqlParser.TestContext test = tested.test();
        if (test == null) {
            return value;
        }
        Expr outcome = bindTest(value, test);
        return test.getToken(SqlLexer.NOT, 0) == null ? outcome : Calls.not(outcome, test.start);
    }

    private Expr bindTest(Expr value, SqlParser.TestContext test) {
        Token place = test.start;
        if (test instanceof SqlParser.ComparisonContext comparison) {
            return Comparisons.compare(Comparisons.spelt(place.getText()), value, bind(comparison.value()), place);
        } else if (test instanceof SqlParser.BetweenContext between) {
            return Comparisons.between(value, bind(between.low), bind(between.high), place);
        } else if (test instanceof SqlParser.InListContext in) {
            return Comparisons.in(value, bindAll(in.condition()), place);
        } else if (test instanceof SqlParser.LikeContext like) {
            String escape = like.STRING() == null ? null : Tokens.unquote(like.stop);
            return Calls.like(value, bind(like.value()), escape, place);
        }
        return new Expr.Call(Operator.IS_NULL, List.of(value), ColumnType.BOOLEAN);
    }

    @Override
    public Expr visitLiteral(SqlParser.LiteralContext literal) {
        Token token = literal.start;
        return switch (token.getType()) {
            case SqlLexer.INTEGER -> Types.parse(token.getText(), ColumnType.BIGINT, token);
            case SqlLexer.DECIMAL -> Types.parse(token.getText(), ColumnType.DOUBLE, token);
            case SqlLexer.STRING -> new Expr.TextLiteral(Tokens.unquote(token));
            case SqlLexer.TRUE -> Literals.TRUE;
            case SqlLexer.FALSE -> Literals.FALSE;
            default -> Types.BARE_NULL;
        };
    }

    @Override
    public Expr visitParameter(SqlParser.ParameterContext parameter) {
        return scope.parameter(parameter.start);
    }

    @Override
    public Expr visitTimestampLiteral(SqlParser.TimestampLiteralContext literal) {
        return Types.parse(Tokens.unquote(literal.stop), ColumnType.TIMESTAMP, literal.stop);
    }

    @Override
    public Expr visitIntervalLiteral(SqlParser.IntervalLiteralContext literal) {
        return new Expr.LongLiteral(Durations.millis(literal.interval()), ColumnType.BIGINT);
    }

    @Override
    public Expr visitCast(SqlParser.CastContext cast) {
        return Types.cast(bind(cast.condition()), Tokens.type(cast.name()));
    }

    @Override
    public Expr visitChoice(SqlParser.ChoiceContext choice) {
        Expr subject = choice.compared == null ? null : bind(choice.compared);
        List<Expr> conditions = new ArrayList<>();
        List<Expr> values = new ArrayList<>();
        for (SqlParser.BranchContext branch : choice.branch()) {
            Expr when = bind(branch.when);
            conditions.add(
                    subject == null
                            ? Types.require(when, ColumnType.BOOLEAN, "WHEN", branch.start)
                            : Comparisons.compare(Operator.EQUAL, subject, when, branch.start));
            values.add(bind(branch.then));
        }
        values.add(choice.otherwise == null ? Types.BARE_NULL : bind(choice.otherwise));
        return Calls.choose(conditions, values, choice.start);
    }

    @Override
    public Expr visitCall(SqlParser.CallContext call) {
        String function = Tokens.keyword(call.start);
        Aggregates.checkClauses(function, call);
        if (call.over() != null) {
            return bindLag(call);
        }
        Aggregate.Kind kind = Aggregates.named(function);
        return kind != null ? bindAggregate(kind, call) : scope.call(function, bindAll(call.condition()), call.start);
    }

    private Expr bindAggregate(Aggregate.Kind kind, SqlParser.CallContext call) {
        if (!clause.allowsAggregates()) {
            throw SqlErrors.bad(call.start, Tokens.keyword(call.start) + " cannot be used in " + clause.description);
        }
        Clause outer = clause;
        clause = Clause.AGGREGATE_ARGUMENT;
        Aggregate aggregate = Aggregates.call(kind, call, this::bind);
        clause = outer;
        return switch (Tokens.keyword(call.start)) {
            case "INCREASE" -> scope.series(call.start).increase(aggregate.argument(), call.start);
            case "TIME_WEIGHTED_AVG" -> scope.series(call.start).timeWeightedMean(aggregate.argument(), call.start);
            default -> scope.aggregate(aggregate, call.start);
        };
    }

    private Expr bindLag(SqlParser.CallContext call) {
        if (!clause.allowsLag()) {
            throw SqlErrors.bad(
                    call.start, "LAG cannot be used in " + clause.description + "; select it in a subquery");
        }
        Clause outer = clause;
        clause = Clause.LAG_ARGUMENT;
        List<Expr> arguments = bindAll(call.condition());
        List<Expr> keys = bindAll(call.over().keys);
        SqlParser.SortKeyContext order = call.over().order;
        Expr time = order == null || order.DESC() != null ? null : bind(order.condition());
        clause = outer;
        Functions.checkArity("LAG", arguments, 1, 1, call.start);
        return scope.series(call.start)
                .lag(arguments.get(0), call.over().IGNORE() != null, keys, time, call.over().start);
    }

    @Override
    public Expr visitReference(SqlParser.ReferenceContext reference) {
        return scope.resolve(reference, clause);
    }

    @Override
    public Expr visitParenthesized(SqlParser.ParenthesizedContext parenthesized) {
        return bind(parenthesized.condition());
    }

    @Override
    public Expr visitSigned(SqlParser.SignedContext signed) {
        SqlParser.ValueContext operand = signed.value();
        String sign = signed.sign.getText();
        if (operand.start.getType() == SqlLexer.INTEGER) {
            // The least BIGINT has no positive twin, so the sign is read with the digits.
            return Types.parse(sign + operand.start.getText(), ColumnType.BIGINT, signed.sign);
        }
        Expr number = Types.requireNumber(bind(operand), sign, signed.sign);
        return sign.equals("+") ? number : Calls.negate(number);
    }

    @Override
    public Expr visitArithmetic(SqlParser.ArithmeticContext arithmetic) {
        return Calls.arithmetic(bind(arithmetic.left), bind(arithmetic.right), arithmetic.operator);
    }
}
