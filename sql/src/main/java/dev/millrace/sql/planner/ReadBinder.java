package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.plan.ReadPlan;
import dev.millrace.sql.plan.ReadPlan.Named;
import dev.millrace.sql.plan.Timing;
import dev.millrace.sql.syntax.Outline;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlLexer;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.SqlParser.CallContext;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.ItemContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.ReadContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.SqlParser.TestedContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Binds one SELECT that is answered once. Its expressions and its grouping are checked as a standing query's are. */
final class ReadBinder implements Resolver {
    private static final long WINDOW_MS = 1000;

    private final ReadContext read;
    private final ReadPlanner.Input input;
    private final ReadPlanner.Constants constants;
    private final PlanBudget budget = new PlanBudget();
    private final Schema schema;
    private final Grouping grouping;
    private final Flavours flavours;
    private final List<Named> outputs = new ArrayList<>();

    ReadBinder(ReadContext read, ReadPlanner.Input input, ReadPlanner.Constants constants, Flavours flavours) {
        this.flavours = flavours;
        this.read = read;
        this.input = input;
        this.constants = constants;
        schema = input.schema();
        grouping = new FromClause(Name.unquoted("rows"), new StreamColumns(schema), budget).grouping;
        grouping.setFineTimes(flavours.fine());
    }

    ReadPlan plan() {
        read.readItem().forEach(this::addOutputs);
        Expr where = condition(read.where, Clause.WHERE);
        read.keys.forEach(key -> grouping.addKey(keyOf(key, Clause.GROUP_BY), key.start));
        Expr having = condition(read.having, Clause.HAVING);
        long offset = count(read.offset, 0);
        long limit = Math.min(count(read.count, Long.MAX_VALUE), Long.MAX_VALUE - offset) + offset;
        Ranking ranking = Rankings.plan(read.sortKey(), limit, key -> keyOf(key, Clause.ORDER_BY));
        boolean grouped = !read.keys.isEmpty()
                || read.having != null
                || !grouping.aggregates().isEmpty();
        if (read.DISTINCT() != null && grouped) {
            throw SqlErrors.bad(read.start, "DISTINCT is not supported together with groups; put those in a subquery");
        } else if (read.DISTINCT() != null) {
            outputs.forEach(output -> grouping.addKey(output.value(), read.start));
        } else if (!grouped) {
            return new ReadPlan(List.copyOf(outputs), where, ranking, offset, null);
        }
        return new ReadPlan(
                outputs.stream()
                        .map(output -> new Named(output.name(), overGroup(output.value())))
                        .toList(),
                overGroup(having),
                new Ranking(
                        ranking.keys().stream()
                                .map(key ->
                                        new Ranking.SortKey(overGroup(key.value()), key.descending(), key.nullsFirst()))
                                .toList(),
                        limit),
                offset,
                groups(where));
    }

    /** Of each output, once they are planned. */
    List<Expr> outputValues() {
        return outputs.stream().map(output -> output.value()).toList();
    }

    @Override
    public Flavours flavours() {
        return flavours;
    }

    @Override
    public boolean sumsAreNumeric() {
        return true;
    }

    @Override
    public Expr resolve(ReferenceContext reference, Clause clause) {
        Expr found = ReadPlanner.find(input.columns(), reference);
        if (reference.qualifier != null) {
            checkQualifier(reference.qualifier);
        } else if (clause.allowsAliases()
                && (found == null || (clause == Clause.ORDER_BY && Rankings.takesAlias(reference, found, grouping)))) {
            Expr aliased = ReadPlanner.find(outputs, reference);
            found = aliased != null ? aliased : found;
        }
        if (found == null && Tokens.keyword(reference.start).startsWith("CURRENT_")) {
            found = constant(Tokens.keyword(reference.start));
        }
        if (found == null) {
            throw SqlErrors.bad(reference.start, "unknown column " + SqlErrors.quote(reference.getText()));
        }
        return budget.charge(found, reference.start);
    }

    @Override
    public Expr aggregate(Aggregate aggregate, Token place) {
        budget.charge(aggregate.argument(), place);
        return grouping.addAggregate(aggregate, place);
    }

    @Override
    public Expr call(String function, List<Expr> arguments, Token place) {
        if (function.equals("CURRENT_SETTING") && arguments.size() == 1) {
            return new Expr.TextLiteral(
                    constants.facts().setting(Scalars.constant(arguments.get(0), "name", place), place));
        }
        Expr constant = arguments.isEmpty() ? constant(function) : null;
        return constant != null ? constant : Functions.call(function, arguments, place);
    }

    @Override
    public Expr parameter(Token place) {
        int number = Outline.parameterNumber(place);
        return number <= constants.parameters().size()
                ? constants.parameters().get(number - 1)
                : Resolver.super.parameter(place);
    }

    private @Nullable Expr constant(String function) {
        String fact = constants.facts().functions().get(function);
        return switch (function) {
            case "NOW", "CURRENT_TIMESTAMP" -> now();
            case "CURRENT_DATE" ->
                flavours.as(Flavour.DATE, Calendar.startOfDay(flavours.session().onClock(now(), read.start)));
            default -> fact == null ? null : new Expr.TextLiteral(fact);
        };
    }

    private Expr now() {
        return new Expr.LongLiteral(constants.now().getAsLong(), ColumnType.TIMESTAMP);
    }

    private ReadPlan.Groups groups(Expr where) {
        List<ColumnType> types = new ArrayList<>(List.of(ColumnType.TIMESTAMP, ColumnType.TIMESTAMP));
        grouping.keys().forEach(key -> types.add(key.type()));
        grouping.aggregates().forEach(aggregate -> types.add(aggregate.type()));
        List<Expr> groupRow = IntStream.range(0, types.size())
                .<Expr>mapToObj(index -> new Expr.Input(index, types.get(index)))
                .toList();
        return new ReadPlan.Groups(
                schema,
                new QueryPlan.Windowed(
                        where,
                        WINDOW_MS,
                        WINDOW_MS,
                        Timing.PLAIN,
                        grouping.keys(),
                        grouping.aggregates(),
                        Literals.TRUE,
                        groupRow,
                        null));
    }

    private Expr overGroup(Expr expr) {
        return grouping.toGroupRow(expr, read.start);
    }

    private void checkQualifier(NameContext qualifier) {
        NameContext source = read.alias != null ? read.alias : read.query;
        if (source == null
                || !Tokens.name(source).key().equals(Tokens.name(qualifier).key())) {
            throw SqlErrors.bad(qualifier.start, SqlErrors.quote(qualifier.getText()) + " is not in FROM");
        }
    }

    private void addOutputs(SqlParser.ReadItemContext written) {
        ItemContext item = written.item();
        if (item != null && item.condition() != null) {
            outputs.add(new Named(nameOf(item), bind(item.condition(), Clause.WINDOWED_SELECT)));
        } else if (input.columns().isEmpty()) {
            throw SqlErrors.bad(written.start, "* needs a FROM");
        } else {
            Optional.ofNullable(written.name()).ifPresent(this::checkQualifier);
            outputs.addAll(input.columns());
        }
        RequestPlanner.checkCount(outputs.size(), Limits.SELECT_COLUMNS, "columns", written.start);
    }

    /** As in PostgreSQL, a call goes by its function's name. */
    private static String nameOf(ItemContext item) {
        if (item.name() != null) {
            return Tokens.name(item.name()).written();
        }
        return item.condition() instanceof TestedContext tested
                        && tested.test() == null
                        && tested.value() instanceof CallContext call
                ? Name.unquoted(call.start.getText()).key()
                : FromClause.impliedName(item.condition()).written();
    }

    private Expr keyOf(ConditionContext key, Clause clause) {
        Expr value = bind(key, clause);
        if (!Rankings.isPosition(key)) {
            return value;
        }
        long position = ((Expr.LongLiteral) value).value();
        if (position < 1 || position > outputs.size()) {
            throw SqlErrors.bad(
                    key.start, clause.description + " " + position + " is not a position in the SELECT list");
        }
        return budget.charge(outputs.get((int) position - 1).value(), key.start);
    }

    private long count(SqlParser.@Nullable RowCountContext written, long otherwise) {
        if (written == null || written.ALL() != null) {
            return otherwise;
        }
        Token count = written.start;
        Expr value = count.getType() == SqlLexer.PARAMETER
                ? Types.asIntegerIfWhole(parameter(count))
                : Types.parse(count.getText(), ColumnType.BIGINT, count);
        if (value instanceof Expr.LongLiteral rows && Types.isNumber(rows.type()) && rows.value() >= 0) {
            return rows.value();
        }
        throw SqlErrors.bad(count, "LIMIT and OFFSET need an integer, from 0 up");
    }

    private Expr condition(@Nullable ConditionContext written, Clause clause) {
        return written == null
                ? Literals.TRUE
                : Types.require(bind(written, clause), ColumnType.BOOLEAN, clause.description, written.start);
    }

    private Expr bind(ConditionContext expression, Clause clause) {
        return budget.charge(new ExpressionBinder(this, clause).bind(expression), expression.start);
    }
}
