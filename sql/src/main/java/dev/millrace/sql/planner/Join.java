package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.TableLookup;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.JoinContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** One table that a query joins, and what each of its columns stands for in the plan. */
final class Join {
    private final JoinContext syntax;
    private final Name table;
    private final Name qualifier;
    private final Schema schema;

    /** What each key column equals. It is empty while ON is being bound, and the columns are then placeholders. */
    private List<Expr> key = List.of();

    /** The parts of ON that do not give the key. */
    private final List<Expr> conditions = new ArrayList<>();

    Join(JoinContext syntax, Schema schema) {
        this.syntax = syntax;
        this.schema = schema;
        table = Tokens.name(syntax.relation().name());
        qualifier = syntax.alias == null ? table : Tokens.name(syntax.alias);
        checkKind(syntax);
        if (!schema.isTable()) {
            throw SqlErrors.bad(
                    syntax.relation().start,
                    SqlErrors.quote(table.written()) + " is a stream, and only a table can be joined");
        }
    }

    static void checkKind(JoinContext syntax) {
        if (syntax.other != null) {
            throw SqlErrors.bad(
                    syntax.start, Tokens.keyword(syntax.other) + " JOIN is not supported; use JOIN or LEFT JOIN");
        }
    }

    Statement.JoinedTable table() {
        return new Statement.JoinedTable(table, schema);
    }

    Name qualifier() {
        return qualifier;
    }

    List<Column> columns() {
        return schema.declaredColumns();
    }

    @Nullable
    Expr find(Name name) {
        int column = schema.indexOf(name);
        if (column < 0) {
            return null;
        }
        Expr value = lookUp(column);
        if (!isOuter() || conditions.isEmpty()) {
            return value;
        }
        Expr met = Calls.connect(Operator.AND, conditions, syntax.start);
        return Calls.choose(List.of(met), List.of(value, new Expr.NullLiteral(value.type())), syntax.start);
    }

    /** Whether the column is a key that was joined on this very value, so that the two need not be told apart. */
    boolean equates(Name column, Expr value) {
        int position = schema.key().indexOf(schema.indexOf(column));
        return position >= 0 && position < key.size() && key.get(position).equals(value);
    }

    /** Takes the key from the equalities of a condition that was bound with this join's placeholders. */
    void bindOn(Expr on) {
        List<Expr> rest = new ArrayList<>(conjunctsOf(on));
        List<Expr> values = new ArrayList<>();
        for (int column : schema.key()) {
            values.add(takeValueOf(column, rest));
        }
        key = List.copyOf(values);
        rest.forEach(condition -> conditions.add(withKey(condition)));
    }

    /** The equality that one name in USING stands for. */
    Expr using(NameContext name, Expr left) {
        Expr right = find(Tokens.name(name));
        if (right == null) {
            throw SqlErrors.bad(name.start, table.written() + " has no column " + SqlErrors.quote(name.getText()));
        }
        return Comparisons.compare(Operator.EQUAL, left, right, name.start);
    }

    /** Adds what an inner join demands to a filter's conjuncts. A test that they imply is left out, to keep it cheap. */
    void narrow(List<Expr> conjuncts) {
        if (isOuter()) {
            return;
        }
        conjuncts.addAll(conditions);
        if (conjuncts.stream().noneMatch(this::needsRow)) {
            Expr deleted = lookUp(schema.deletedPlace());
            conjuncts.add(Comparisons.compare(Operator.EQUAL, deleted, Literals.FALSE, syntax.start));
        }
    }

    boolean reads(TableLookup lookup) {
        return lookup.table().equals(table.key()) && lookup.key().equals(key);
    }

    static List<Expr> conjunctsOf(Expr condition) {
        if (condition instanceof Expr.Call call && call.operator() == Operator.AND) {
            return call.operands();
        }
        return condition.equals(Literals.TRUE) ? List.of() : List.of(condition);
    }

    private boolean isOuter() {
        return syntax.LEFT() != null;
    }

    private Expr lookUp(int column) {
        return new TableLookup(
                        table.key(), key, column, schema.columns().get(column).type())
                .toExpr();
    }

    private Expr takeValueOf(int column, List<Expr> conjuncts) {
        Expr placeholder = lookUp(column);
        Name name = schema.columns().get(column).name();
        for (Expr conjunct : conjuncts) {
            if (conjunct instanceof Expr.Call call && call.operator() == Operator.EQUAL) {
                int side = call.operands().indexOf(placeholder);
                if (side >= 0 && !hasPlaceholder(call.operands().get(1 - side))) {
                    conjuncts.remove(conjunct);
                    return checkKeyValue(name, call.operands().get(1 - side), syntax.start);
                }
            }
        }
        throw SqlErrors.bad(
                syntax.start,
                "a join must give the table's whole key: add AND " + qualifier.written() + "." + name.written()
                        + " = ...");
    }

    private static Expr checkKeyValue(Name column, Expr value, Token place) {
        if (value.type() == ColumnType.DOUBLE) {
            throw SqlErrors.bad(place, "the key " + column.written() + " cannot be joined on a DOUBLE; CAST it");
        }
        return value;
    }

    private boolean needsRow(Expr conjunct) {
        return conjunct instanceof Expr.Call call
                && (call.operator().isComparison()
                        || call.operator() == Operator.IN
                        || call.operator() == Operator.LIKE)
                && call.operands().stream().map(TableLookup::of).anyMatch(lookup -> lookup != null && reads(lookup));
    }

    private static boolean hasPlaceholder(Expr expr) {
        TableLookup lookup = TableLookup.of(expr);
        return lookup != null
                ? lookup.key().isEmpty()
                : expr instanceof Expr.Call call && call.operands().stream().anyMatch(Join::hasPlaceholder);
    }

    private Expr withKey(Expr expr) {
        TableLookup lookup = TableLookup.of(expr);
        if (lookup != null) {
            return lookup.key().isEmpty() ? lookUp(lookup.column()) : expr;
        }
        if (!(expr instanceof Expr.Call call)) {
            return expr;
        }
        List<Expr> operands = new ArrayList<>();
        for (Expr operand : call.operands()) {
            operands.add(withKey(operand));
        }
        return new Expr.Call(call.operator(), List.copyOf(operands), call.type());
    }
}
