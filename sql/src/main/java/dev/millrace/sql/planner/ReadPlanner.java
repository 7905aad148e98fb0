package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.ReadPlan;
import dev.millrace.sql.plan.ReadPlan.Named;
import dev.millrace.sql.syntax.Outline;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlLexer;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.ItemContext;
import dev.millrace.sql.syntax.SqlParser.ReadContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.SqlParser.TestedContext;
import dev.millrace.sql.syntax.StatementReader;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Plans a SELECT over a query's results. The caller looks up what it reads, between parsing and planning. */
public final class ReadPlanner {
    private final ReadContext read;

    /** The statement must begin with SELECT. */
    public ReadPlanner(String statement) {
        read = new StatementReader(statement).nextRead();
        if (read.function != null && !Tokens.keyword(read.function).equals("RAISED")) {
            throw SqlErrors.bad(read.function, "FROM takes the name of a query, or RAISED(alarm)");
        }
    }

    /** Null if there is no FROM. */
    public @Nullable Name query() {
        return read.query == null ? null : Tokens.name(read.query);
    }

    public boolean readsRaised() {
        return read.function != null;
    }

    /** By number, the types of the parameters that are tested against a column, or are the LIMIT. */
    public Map<Integer, ColumnType> impliedTypes(List<Named> columns) {
        Map<Integer, ColumnType> types = new HashMap<>();
        Deque<ParseTree> unseen = new ArrayDeque<>(List.of(read));
        while (!unseen.isEmpty()) {
            ParseTree node = unseen.pop();
            if (node instanceof TerminalNode leaf && leaf.getSymbol().getType() == SqlLexer.PARAMETER) {
                ColumnType type = leaf.getSymbol().equals(read.count) ? ColumnType.BIGINT : testedType(leaf, columns);
                if (type != null) {
                    types.put(Outline.parameterNumber(leaf.getSymbol()), type);
                }
            }
            IntStream.range(0, node.getChildCount()).mapToObj(node::getChild).forEach(unseen::push);
        }
        return types;
    }

    /**
     * Checks the statement against what it reads.
     *
     * @param columns what can be named, in the order that {@code *} gives
     * @param parameters a constant for each, from {@code $1}
     * @param constants the functions that take no argument, such as NOW, by their names in capitals
     */
    public ReadPlan plan(List<Named> columns, List<Expr> parameters, Map<String, Expr> constants) {
        return new Planning(columns, parameters, constants).plan();
    }

    private static @Nullable ColumnType testedType(ParseTree parameter, List<Named> columns) {
        ParseTree node = parameter;
        while (node != null && !(node instanceof TestedContext tested && tested.test() != null)) {
            node = node.getParent();
        }
        if (!(node instanceof TestedContext tested)) {
            return null;
        }
        List<ParserRuleContext> operands = new ArrayList<>(List.of(tested.value()));
        operands.addAll(tested.test().getRuleContexts(ReferenceContext.class));
        for (ParserRuleContext operand : operands) {
            Expr column = operand instanceof ReferenceContext named ? find(columns, named) : null;
            if (column != null) {
                return column.type();
            }
        }
        return null;
    }

    /** A result's columns keep only their spelling. So that is tried first, and then the name's key. */
    private static @Nullable Expr find(List<Named> among, ReferenceContext reference) {
        Name name = Tokens.name(reference.columnName);
        return Stream.concat(
                        among.stream().filter(column -> column.name().equals(name.written())),
                        among.stream()
                                .filter(column ->
                                        Name.unquoted(column.name()).key().equals(name.key())))
                .map(Named::value)
                .findFirst()
                .orElse(null);
    }

    private final class Planning implements Resolver {
        private final List<Named> columns;
        private final List<Expr> parameters;
        private final Map<String, Expr> constants;
        private final PlanBudget budget = new PlanBudget();
        private final List<Named> outputs = new ArrayList<>();

        Planning(List<Named> columns, List<Expr> parameters, Map<String, Expr> constants) {
            this.columns = columns;
            this.parameters = parameters;
            this.constants = constants;
        }

        ReadPlan plan() {
            read.item().forEach(this::addOutputs);
            Expr filter = read.where == null
                    ? Literals.TRUE
                    : Types.require(bind(read.where, Clause.WHERE), ColumnType.BOOLEAN, "WHERE", read.where.start);
            return new ReadPlan(List.copyOf(outputs), filter, Rankings.plan(read.sortKey(), limit(), this::sortKey));
        }

        @Override
        public Expr resolve(ReferenceContext reference, Clause clause) {
            Expr found = null;
            if (reference.qualifier != null) {
                checkQualifier(reference);
            } else if (clause.allowsAliases()) {
                found = find(outputs, reference);
            }
            found = found != null ? found : find(columns, reference);
            if (found == null && Tokens.keyword(reference.start).startsWith("CURRENT_")) {
                found = constants.get(Tokens.keyword(reference.start));
            }
            if (found == null) {
                throw SqlErrors.bad(reference.start, "unknown column " + SqlErrors.quote(reference.getText()));
            }
            return budget.charge(found, reference.start);
        }

        @Override
        public Expr aggregate(Aggregate aggregate, Token place) {
            throw SqlErrors.unfitForRead(place, Tokens.keyword(place));
        }

        @Override
        public Expr call(String function, List<Expr> arguments, Token place) {
            Expr constant = arguments.isEmpty() ? constants.get(function) : null;
            return constant != null ? constant : Functions.call(function, arguments, place);
        }

        @Override
        public Expr parameter(Token place) {
            int number = Outline.parameterNumber(place);
            return number <= parameters.size() ? parameters.get(number - 1) : Resolver.super.parameter(place);
        }

        private void checkQualifier(ReferenceContext reference) {
            Name source = read.alias != null ? Tokens.name(read.alias) : query();
            if (source == null
                    || !source.key().equals(Tokens.name(reference.qualifier).key())) {
                throw SqlErrors.bad(reference.start, SqlErrors.quote(reference.start.getText()) + " is not in FROM");
            }
        }

        private void addOutputs(ItemContext item) {
            if (item.condition() != null) {
                Name name = item.name() != null ? Tokens.name(item.name()) : FromClause.impliedName(item.condition());
                outputs.add(new Named(name.written(), bind(item.condition(), Clause.WINDOWED_SELECT)));
            } else if (columns.isEmpty()) {
                throw SqlErrors.bad(item.start, "* needs a FROM");
            } else {
                outputs.addAll(columns);
            }
            RequestPlanner.checkCount(outputs.size(), 2 * Limits.COLUMNS, "columns", item.start);
        }

        /** A lone integer is a position in the SELECT list. */
        private Expr sortKey(ConditionContext key) {
            Expr value = bind(key, Clause.ORDER_BY);
            if (key.start.getType() != SqlLexer.INTEGER || !key.start.equals(key.stop)) {
                return value;
            }
            long position = ((Expr.LongLiteral) value).value();
            if (position < 1 || position > outputs.size()) {
                throw SqlErrors.bad(key.start, "ORDER BY " + position + " is not a position in the SELECT list");
            }
            return budget.charge(outputs.get((int) position - 1).value(), key.start);
        }

        private long limit() {
            Token count = read.count;
            if (count == null) {
                return Long.MAX_VALUE;
            }
            Expr value = count.getType() == SqlLexer.PARAMETER
                    ? parameter(count)
                    : Types.parse(count.getText(), ColumnType.BIGINT, count);
            if (value instanceof Expr.LongLiteral rows && Types.isNumber(rows.type()) && rows.value() >= 0) {
                return rows.value();
            }
            throw SqlErrors.bad(count, "LIMIT needs an integer, from 0 up");
        }

        private Expr bind(ConditionContext expression, Clause clause) {
            return budget.charge(new ExpressionBinder(this, clause).bind(expression), expression.start);
        }
    }
}
