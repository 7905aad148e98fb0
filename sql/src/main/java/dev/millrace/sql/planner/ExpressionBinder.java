package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.syntax.SqlBaseVisitor;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlLexer;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.ConnectiveContext;
import dev.millrace.sql.syntax.StatementReader;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** Turns an expression's parse tree into a checked {@link Expr}. */
final class ExpressionBinder extends SqlBaseVisitor<Expr> {
    private final Resolver scope;
    private final Flavours flavours;
    private final SessionTimes session;
    private final ValueTests tests;
    private final FineCalendar calendar;
    private final TermCounts terms = new TermCounts();
    private Clause clause;
    private int treeDepth;

    ExpressionBinder(Resolver scope, Clause clause) {
        this.scope = scope;
        this.clause = clause;
        flavours = scope.flavours();
        session = flavours.session();
        tests = new ValueTests(flavours, clause == Clause.TABLE_CHANGE);
        calendar = new FineCalendar(flavours);
    }

    Expr bind(ParserRuleContext expression) {
        if (++treeDepth > StatementReader.MAX_TREE_DEPTH) {
            throw SqlErrors.tooDeep(expression.start);
        }
        Expr expr = expression.accept(this);
        if (expression.getParent() instanceof SqlParser.ItemContext item && item.name() != null && item.AS() == null) {
            checkBareAlias(item, expr);
        }
        terms.add(0, expr, expression.start);
        treeDepth--;
        return expr;
    }

    /** As a time does that is rounded down, in {@code ts - ts % 60000 minute}. */
    private static boolean endsInRemainder(ConditionContext condition) {
        SqlParser.ValueContext value = condition instanceof SqlParser.TestedContext tested ? tested.value() : null;
        while (value instanceof SqlParser.ArithmeticContext arithmetic) {
            if (Calls.arithmeticSpelt(arithmetic.operator) == Operator.REMAINDER) {
                return true;
            }
            value = arithmetic.right;
        }
        return false;
    }

    /** Elsewhere these words are tests, or the unit of a number that is added to a time. */
    private static void checkBareAlias(SqlParser.ItemContext item, Expr value) {
        String word = Tokens.keyword(item.stop);
        Token last = item.condition().stop;
        if (Set.of("ISNULL", "NOTNULL").contains(word)) {
            throw SqlErrors.bad(item.stop, word + " is not supported; write IS NULL or IS NOT NULL");
        } else if (item.stop.getType() == SqlLexer.UNIT
                && !word.startsWith("MILLISECOND")
                && last.getType() == SqlLexer.INTEGER
                && !endsInRemainder(item.condition())
                && value.type() == ColumnType.TIMESTAMP) {
            throw SqlErrors.bad(
                    item.stop,
                    "this would add milliseconds, and name the column " + word + "; write INTERVAL '" + last.getText()
                            + "' " + word);
        }
    }

    private List<Expr> bindAll(Collection<? extends ParserRuleContext> expressions) {
        List<Expr> exprs = new ArrayList<>(expressions.size());
        long together = 0;
        for (ParserRuleContext expression : expressions) {
            Expr expr = bind(expression);
            together = terms.add(together, expr, expression.start);
            exprs.add(expr);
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
    public Expr visitInfix(SqlParser.InfixContext chain) {
        if (!isConcatenation(chain)) {
            return Scalars.infix(bind(chain.left), bind(chain.right), chain.operator);
        }
        Deque<SqlParser.ValueContext> operands = new ArrayDeque<>();
        SqlParser.ValueContext rest = chain;
        while (rest instanceof SqlParser.InfixContext link && isConcatenation(link)) {
            operands.push(link.right);
            rest = link.left;
        }
        operands.push(rest);
        return Calls.concatenate(flavours.toShow(bindAll(operands), chain.operator));
    }

    private static boolean isConcatenation(SqlParser.InfixContext infix) {
        return infix.operator.getText().equals("||");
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
            return tests.compare(Comparisons.spelt(place.getText()), value, bind(comparison.value()), place);
        } else if (test instanceof SqlParser.BetweenContext between) {
            return tests.between(value, bind(between.low), bind(between.high), place);
        } else if (test instanceof SqlParser.InListContext in) {
            return tests.in(value, bindAll(in.condition()), place);
        } else if (test instanceof SqlParser.LikeContext like) {
            String escape = like.STRING() == null ? null : Tokens.unquote(like.stop);
            return like.ILIKE() == null
                    ? Calls.like(value, bind(like.value()), escape, place)
                    : Calls.likeInAnyCase(value, bind(like.value()), escape, place);
        } else if (test instanceof SqlParser.DistinctTestContext distinct) {
            return tests.distinct(value, bind(distinct.value()), place);
        } else if (test instanceof SqlParser.TruthTestContext truth) {
            Expr condition = Types.require(value, ColumnType.BOOLEAN, "IS " + Tokens.keyword(truth.truth), place);
            return truth.UNKNOWN() != null
                    ? Calls.isNull(condition)
                    : Calls.orElse(truth.TRUE() != null ? condition : Calls.not(condition, place), Literals.FALSE);
        }
        return Calls.isNull(value);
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
        String text = Tokens.unquote(literal.stop);
        if (literal.DATE() != null) {
            return flavours.as(Flavour.DATE, TimeLiterals.date(text, literal.stop));
        }
        return literal.TIMESTAMP() != null
                ? flavours.written(Flavour.LOCAL, text, TimeLiterals.time(text, literal.stop))
                : session.instant(new Expr.TextLiteral(text), literal.stop);
    }

    @Override
    public Expr visitIntervalLiteral(SqlParser.IntervalLiteralContext literal) {
        return flavours.as(
                Flavour.INTERVAL, Objects.requireNonNull(Span.of(literal)).asLength(literal.start));
    }

    @Override
    public Expr visitCast(SqlParser.CastContext cast) {
        return cast(bind(cast.condition()), cast.type());
    }

    @Override
    public Expr visitPostfixCast(SqlParser.PostfixCastContext cast) {
        return cast(bind(cast.value()), cast.type());
    }

    private Expr cast(Expr written, SqlParser.TypeContext type) {
        boolean toTime = TypeNames.ofParameter(type) == ColumnType.TIMESTAMP;
        Expr value = toTime ? session.beforeCast(written, TypeNames.flavourOf(type), type.start) : written;
        Expr cast = TypeNames.cast(TypeNames.flavourOf(type) == Flavour.DATE ? calendar.cut(value) : value, type);
        Expr shown = cast.type() == ColumnType.VARCHAR ? flavours.toShow(value, type.start) : value;
        Expr typed = flavours.cast(
                TypeNames.flavourOf(type), value, shown.equals(value) ? cast : TypeNames.cast(shown, type));
        if (type.size != null
                && type.size.getText().matches("0*[345]")
                && (toTime || flavours.of(typed) == Flavour.INTERVAL)
                && flavours.fine().hasFraction(typed)) {
            return flavours.rounded(typed, Integer.parseInt(type.size.getText()), type.start);
        }
        boolean isWhole = type.size != null
                ? type.size.getText().matches("0*3")
                : flavours.of(typed) == Flavour.WIDE && flavours.fine().isRounded(typed);
        return typed instanceof Expr.Call && isWhole ? flavours.castToMillis(typed) : typed;
    }

    @Override
    public Expr visitExtract(SqlParser.ExtractContext extract) {
        String field = extract.name() == null
                ? Tokens.unquote(extract.STRING().getSymbol())
                : Tokens.name(extract.name()).written();
        return calendar.extract(field, bind(extract.condition()), extract.start);
    }

    @Override
    public Expr visitAtZone(SqlParser.AtZoneContext at) {
        return flavours.atZone(bind(at.time), bind(at.zone), at.ZONE().getSymbol());
    }

    @Override
    public Expr visitPosition(SqlParser.PositionContext position) {
        return Scalars.checked(Scalar.STRPOS, bindAll(List.of(position.text, position.sought)), position.start);
    }

    @Override
    public Expr visitSubstring(SqlParser.SubstringContext substring) {
        List<Expr> arguments = bindAll(substring.condition());
        if (substring.length != null) {
            arguments.add(1, Scalars.integer(1));
        }
        return Functions.call("SUBSTRING", arguments, substring.start);
    }

    @Override
    public Expr visitTrim(SqlParser.TrimContext trim) {
        List<Expr> arguments = bindAll(trim.condition());
        if (trim.from != null) {
            Collections.reverse(arguments);
        }
        return Functions.call(
                trim.LEADING() != null ? "LTRIM" : trim.TRAILING() != null ? "RTRIM" : "BTRIM", arguments, trim.start);
    }

    @Override
    public Expr visitPower(SqlParser.PowerContext power) {
        return Functions.call("POWER", bindAll(power.value()), power.operator);
    }

    @Override
    public Expr visitComplement(SqlParser.ComplementContext complement) {
        return Scalars.checked(
                Scalar.BIT_XOR, List.of(bind(complement.value()), Scalars.integer(-1)), complement.start);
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
                            : tests.compare(Operator.EQUAL, subject, when, branch.start));
            values.add(bind(branch.then));
        }
        values.add(choice.otherwise == null ? Types.BARE_NULL : bind(choice.otherwise));
        List<Expr> results = session.argumentsOf("CASE", values, choice.start);
        return flavours.likeAll(Calls.choose(conditions, results, choice.start), results);
    }

    @Override
    public Expr visitCall(SqlParser.CallContext call) {
        Expr own = scope.ownCall(call, this::bind);
        if (own != null) {
            return own;
        }
        String function = Tokens.keyword(call.start);
        Aggregates.checkClauses(function, call);
        if (call.over() != null) {
            return bindLag(call);
        }
        Aggregate.Kind kind = Aggregates.named(function);
        return kind != null
                ? bindAggregate(kind, call)
                : calendar.call(
                        function,
                        bindAll(call.condition()),
                        arguments -> bindFunction(function, arguments, call.start),
                        call.start);
    }

    private Expr bindFunction(String function, List<Expr> arguments, Token place) {
        if (function.equals("TIMEZONE")) {
            Functions.checkArity(function, arguments, 2, 2, place);
            return flavours.atZone(arguments.get(1), arguments.get(0), place);
        } else if (function.startsWith("CONCAT")) {
            return scope.call(function, flavours.toShow(arguments, place), place);
        } else if (function.equals("TO_HEX")
                && arguments.size() == 1
                && flavours.of(arguments.get(0)) != Flavour.WIDE) {
            return scope.call(function, List.of(Scalars.inOwnWidth(arguments.get(0))), place);
        } else if (function.equals("NULLIF") && arguments.size() == 2) {
            return tests.nullIf(arguments.get(0), arguments.get(1), place);
        } else if (function.equals("MOD")) {
            Functions.checkArity(function, arguments, 2, 2, place);
            return flavours.arithmetic(Operator.REMAINDER, arguments.get(0), arguments.get(1), place);
        } else if (function.equals("DATE_TRUNC") && session.truncatesOnClock(arguments)) {
            return session.truncated(arguments.get(0), arguments.get(1), place);
        }
        List<Expr> converted = session.argumentsOf(function, arguments, place);
        return flavours.ofCall(function, scope.call(function, converted, place), converted);
    }

    private Expr bindAggregate(Aggregate.Kind kind, SqlParser.CallContext call) {
        if (!clause.allowsAggregates()) {
            throw SqlErrors.bad(call.start, Tokens.keyword(call.start) + " cannot be used in " + clause.description);
        }
        Clause outer = clause;
        clause = Clause.AGGREGATE_ARGUMENT;
        List<Expr> written = new ArrayList<>();
        Aggregate aggregate = Aggregates.call(kind, call, part -> {
            Expr expr = bind(part);
            written.add(expr);
            return expr;
        });
        if (call.by != null && Tokens.keyword(call.start).equals("INCREASE")) {
            clause = Clause.ORDER_BY;
            Expr time = call.by.DESC() == null ? bind(call.by.condition()) : null;
            scope.series(call.start).checkOrder("INCREASE", time, call.by.start);
        }
        clause = outer;
        Expr filter = call.filter() == null
                ? Literals.TRUE
                : written.get(call.condition().size());
        return switch (Tokens.keyword(call.start)) {
            case "INCREASE" -> scope.series(call.start).increase(written.get(0), filter, call.by != null, call.start);
            case "TIME_WEIGHTED_AVG" ->
                scope.series(call.start).timeWeightedMean(aggregate.argument(), filter, call.start);
            case "COUNT" -> scope.aggregate(aggregate, call.start);
            case "SUM" -> {
                Expr sum = flavours.likeAll(scope.aggregate(aggregate, call.start), written.subList(0, 1));
                yield scope.sumsAreNumeric() ? flavours.summed(written.get(0), sum) : sum;
            }
            default ->
                flavours.likeAll(
                        scope.aggregate(aggregate, call.start),
                        List.of(written.get(call.withinGroup() == null ? 0 : 1)));
        };
    }

    private Expr bindLag(SqlParser.CallContext call) {
        if (!clause.allowsLag() && !(scope instanceof ReadBinder)) {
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
        Expr lag = scope.series(call.start)
                .lag(arguments.get(0), call.over().IGNORE() != null, keys, time, call.over().start);
        return flavours.likeAll(lag, arguments);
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
        if (operand instanceof SqlParser.LiteralContext literal && literal.INTEGER() != null) {
            // The least BIGINT has no positive twin, so the sign is read with the digits.
            return Types.parse(sign + operand.start.getText(), ColumnType.BIGINT, signed.sign);
        }
        Expr number = Types.requireNumber(bind(operand), sign, signed.sign);
        return sign.equals("+") ? number : flavours.likeAll(Calls.negate(number), List.of(number));
    }

    @Override
    public Expr visitArithmetic(SqlParser.ArithmeticContext arithmetic) {
        Operator operator = Calls.arithmeticSpelt(arithmetic.operator);
        Span span = operator == Operator.ADD || operator == Operator.SUBTRACT ? Span.of(arithmetic.right) : null;
        Expr left = bind(arithmetic.left);
        Token symbol = arithmetic.operator;
        if (span != null && session.movesOnClock(left, span)) {
            return flavours.fine().moved(left, time -> session.moved(time, span, operator, symbol));
        } else if (span != null && span.months() != 0) {
            return flavours.movedFrom(left, flavours.fine().moved(left, time -> span.move(time, operator, symbol)));
        }
        Expr right = bind(arithmetic.right);
        Span first = operator == Operator.ADD ? Span.of(arithmetic.left) : null;
        if (first != null && session.movesOnClock(right, first)) {
            return flavours.fine().moved(right, time -> session.moved(time, first, operator, symbol));
        }
        boolean isSwapped = operator == Operator.ADD && right.type() == ColumnType.TIMESTAMP;
        Expr time = isSwapped ? right : left;
        Expr length = flavours.inWholeMillis(isSwapped ? left : right);
        Expr days = (operator == Operator.ADD || operator == Operator.SUBTRACT) && session.hasCalendar(time, length)
                ? new CalendarDays(this::bind, flavours).in(isSwapped ? arithmetic.left : arithmetic.right)
                : null;
        return days == null || days.equals(Scalars.integer(0))
                ? flavours.arithmetic(operator, left, right, symbol)
                : session.moved(time, length, days, operator, symbol);
    }
}
