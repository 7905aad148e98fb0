package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.TableLookup;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.JoinContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** What a query reads: one stream, and the tables that it joins. It finds the column that a name means among them. */
final class Sources {
    /** A column that {@code *} stands for. */
    record Starred(Name name, Expr value) {
        /** A result's columns have lost their quotes, so the exact spelling goes first. */
        static @Nullable Expr find(List<Starred> results, Name name) {
            return Stream.concat(
                            results.stream().filter(each -> each.name.written().equals(name.key())),
                            results.stream().filter(each -> each.name.key().equals(name.key())))
                    .map(Starred::value)
                    .findFirst()
                    .orElse(null);
        }
    }

    private final Name qualifier;
    private final StreamColumns stream;
    private final StreamColumns.@Nullable OfResults results;
    private final @Nullable MergedSubquery subquery;
    private final PlanBudget budget;
    private final List<Join> joins = new ArrayList<>();

    Sources(Name qualifier, StreamColumns stream, PlanBudget budget) {
        this.qualifier = qualifier;
        this.stream = stream;
        results = stream.results();
        subquery = stream.subquery();
        this.budget = budget;
    }

    /** Its ON may name the stream, the table itself, and the tables that were joined before it. */
    void join(JoinContext syntax, Schema table, Supplier<Expr> bindOn) {
        RequestPlanner.checkCount(joins.size() + 1, Limits.JOINS, "joins in a query", syntax.start);
        Join join = new Join(syntax, table);
        if (qualifiers().anyMatch(name -> name.key().equals(join.qualifier().key()))) {
            throw namedTwice(join.qualifier(), syntax.relation().start);
        }
        List<Expr> equalities = new ArrayList<>();
        for (NameContext name : syntax.shared) {
            Expr left = find(Tokens.name(name), name.start);
            if (left == null) {
                throw SqlErrors.bad(name.start, "unknown column " + SqlErrors.quote(name.getText()));
            }
            equalities.add(join.using(name, left));
        }
        joins.add(join);
        join.bindOn(equalities.isEmpty() ? bindOn.get() : Calls.connect(Operator.AND, equalities, syntax.start));
    }

    static MillraceException namedTwice(Name qualifier, Token place) {
        return SqlErrors.bad(
                place, "two sources are named " + SqlErrors.quote(qualifier.written()) + "; give one an alias");
    }

    List<Statement.JoinedTable> tables() {
        return Stream.concat(
                        subquery == null ? Stream.empty() : subquery.tables().stream(),
                        joins.stream().map(Join::table))
                .toList();
    }

    /** The filter, with the conditions of the inner joins and of a merged subquery. */
    Expr narrow(Expr filter, Token place) {
        List<Expr> ofSource =
                results != null ? results.conditions() : subquery != null ? subquery.conditions() : List.of();
        if (joins.isEmpty() && ofSource.isEmpty()) {
            return filter;
        }
        List<Expr> conjuncts = new ArrayList<>(Join.conjunctsOf(filter));
        conjuncts.addAll(ofSource);
        joins.forEach(join -> join.narrow(conjuncts));
        return conjuncts.isEmpty() ? filter : budget.charge(Calls.connect(Operator.AND, conjuncts, place), place);
    }

    @Nullable
    Expr find(ReferenceContext reference) {
        Name name = Tokens.name(reference.columnName);
        if (reference.qualifier == null) {
            return find(name, reference.start);
        }
        String source = Tokens.name(reference.qualifier).key();
        if (results == null && source.equals(qualifier.key())) {
            return findInStream(name, reference.start);
        }
        if (results != null && results.columns().isQualifier(Tokens.name(reference.qualifier))) {
            return isOwnBound(name)
                    ? stream.find(name)
                    : results.columns().find(Tokens.name(reference.qualifier), name);
        }
        for (Join join : joins) {
            if (source.equals(join.qualifier().key())) {
                return find(join, name, reference.start);
            }
        }
        throw SqlErrors.bad(
                reference.start,
                SqlErrors.quote(reference.start.getText()) + " is not the query's source, "
                        + qualifiers()
                                .map(known -> SqlErrors.quote(known.written()))
                                .collect(Collectors.joining(" or ")));
    }

    /** The stream's columns and then each table's, without a key that repeats the column that it was joined on. */
    List<Starred> star(Token place) {
        List<Starred> all = new ArrayList<>();
        if (results != null) {
            all.addAll(results.columns().star());
        } else if (subquery != null) {
            all.addAll(subquery.star());
        } else {
            for (Column column : stream.declared()) {
                all.add(new Starred(column.name(), Objects.requireNonNull(stream.find(column.name()))));
            }
        }
        for (Join join : joins) {
            for (Column column : join.columns()) {
                Name name = column.name();
                if (all.stream()
                        .noneMatch(seen -> seen.name.key().equals(name.key()) && join.equates(name, seen.value))) {
                    all.add(new Starred(name, Objects.requireNonNull(find(join, name, place))));
                }
            }
        }
        return all;
    }

    /** For messages: the column that a joined value is, as {@code table.column}. Of a merged subquery's join it knows only the table. */
    String nameOf(TableLookup lookup) {
        return joins.stream()
                .filter(join -> join.reads(lookup))
                .map(join -> join.qualifier().written() + "."
                        + join.columns().get(lookup.column()).name().written())
                .findFirst()
                .orElse(lookup.table());
    }

    /** A subquery's column can stand for a long expression, so each use is charged. */
    private @Nullable Expr findInStream(Name name, Token place) {
        Expr value = stream.resolve(name);
        return value instanceof Expr.Call ? budget.charge(value, place) : value;
    }

    @Nullable
    Expr find(Name name, Token place) {
        Expr found = results == null || isOwnBound(name)
                ? findInStream(name, place)
                : results.columns().find(name, place);
        for (Join join : joins) {
            Expr joined = found != null && join.equates(name, found) ? null : find(join, name, place);
            if (found == null) {
                found = joined;
            } else if (joined != null) {
                throw SqlErrors.bad(
                        place,
                        "more than one source has a column " + SqlErrors.quote(name.written()) + "; say which, as in "
                                + join.qualifier().written() + "." + name.written());
            }
        }
        return found;
    }

    /** A short name can stand for a long chain of joins, so each use is charged. */
    private @Nullable Expr find(Join join, Name name, Token place) {
        Expr value = join.find(name);
        return value == null ? null : budget.charge(value, place);
    }

    private Stream<Name> qualifiers() {
        return Stream.concat(
                results == null ? Stream.of(qualifier) : results.columns().qualifiers(),
                joins.stream().map(Join::qualifier));
    }

    /** The bounds of a query's own window hide those of the windows that it reads. */
    private boolean isOwnBound(Name name) {
        return stream.inheritedCadence() == null && ResultColumns.isBound(name);
    }
}
