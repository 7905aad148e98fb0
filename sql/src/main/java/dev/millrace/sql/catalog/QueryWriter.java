package dev.millrace.sql.catalog;

import dev.millrace.sql.catalog.CatalogSqlParser.FromContext;
import dev.millrace.sql.catalog.CatalogSqlParser.ItemContext;
import dev.millrace.sql.catalog.CatalogSqlParser.JoinContext;
import dev.millrace.sql.catalog.CatalogSqlParser.QueryContext;
import dev.millrace.sql.catalog.CatalogSqlParser.RelationContext;
import dev.millrace.sql.catalog.CatalogSqlParser.SelectContext;
import dev.millrace.sql.plan.SessionFacts;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Writes the clauses of a query. Most of what clients ask is about things that Millrace has none of, such as indexes and triggers,
 * and uses PostgreSQL's rarest features. A SELECT that needs a row of such a catalog has no rows, so nothing more of it is read,
 * and an outer join to one gives NULLs.
 */
final class QueryWriter {
    static final Set<String> EMPTY = Set.of(("pg_am pg_attrdef pg_collation pg_constraint pg_depend pg_description"
                    + " pg_enum pg_extension pg_foreign_table pg_index pg_indexes pg_inherits pg_matviews pg_opclass"
                    + " pg_partitioned_table pg_policy pg_proc pg_publication pg_publication_namespace pg_publication_rel"
                    + " pg_range pg_rewrite pg_sequence pg_shdescription pg_statistic_ext pg_tablespace pg_trigger pg_views"
                    + " key_column_usage referential_constraints routines table_constraints views")
            .split(" ", -1));
    private static final int MOST_RELATIONS = 32;

    /** The library writes a subquery out again at each level above it, and for each key that names it. */
    private static final int MOST_NESTED_QUERIES = 8;

    private static final int MOST_KEYS = 32;

    private final Set<String> known;
    private final Set<String> tablesRead = new TreeSet<>();
    private final ExpressionWriter expressions;
    /** The aliases in scope, and for each whether all its columns are NULL. */
    private Map<String, Boolean> absent = new HashMap<>();

    private int relations;
    private int nesting;

    QueryWriter(Set<String> known, SessionFacts facts) {
        this.known = known;
        expressions = new ExpressionWriter(this, facts);
    }

    Set<String> tablesRead() {
        return tablesRead;
    }

    boolean isAbsent(String alias) {
        return absent.getOrDefault(alias, false);
    }

    String write(QueryContext query) {
        if (++nesting > MOST_NESTED_QUERIES) {
            throw SqlErrors.pastLimit(query.start, MOST_NESTED_QUERIES, "nested SELECTs in a query on the catalogs");
        }
        Map<String, Boolean> outer = absent;
        StringBuilder sql = new StringBuilder();
        for (int index = 0; index < query.select().size(); index++) {
            absent = new HashMap<>(outer);
            sql.append(index == 0 ? "" : query.union(index - 1).getChildCount() == 1 ? " UNION " : " UNION ALL ");
            sql.append(write(query.select(index)));
        }
        if (!isEmpty(query)) {
            sql.append(expressions.orderBy(query.sortKey()));
            sql.append(clause(" LIMIT ", query.limit)).append(clause(" OFFSET ", query.offset));
        }
        absent = outer;
        nesting--;
        return sql.toString();
    }

    static void checkKeys(List<? extends ParserRuleContext> keys) {
        if (keys.size() > MOST_KEYS) {
            throw SqlErrors.pastLimit(keys.get(MOST_KEYS).start, MOST_KEYS, "keys in a query on the catalogs");
        }
    }

    /** Marks the table as read, and gives its name. */
    String table(String name) {
        tablesRead.add(name);
        return Names.quoted(name);
    }

    private String write(SelectContext select) {
        if (isEmpty(select)) {
            return "SELECT " + join(select.item(), item -> emptyItem(item, select)) + " FROM "
                    + table(CatalogQuery.ONE_ROW) + " WHERE FALSE";
        } else if (expandsSearchPath(select)) {
            return "SELECT 'public' FROM " + table(CatalogQuery.ONE_ROW);
        }
        checkKeys(select.keys == null ? List.of() : select.keys.expr());
        String from = select.from().isEmpty() ? table(CatalogQuery.ONE_ROW) : join(select.from(), this::write);
        return (select.distinct == null ? "SELECT " : "SELECT DISTINCT ") + join(select.item(), this::write) + " FROM "
                + from
                + clause(" WHERE ", select.where)
                + (select.keys == null ? "" : " GROUP BY " + expressions.list(select.keys))
                + clause(" HAVING ", select.having);
    }

    private String write(ItemContext item) {
        if (item.star != null) {
            return item.name() == null ? "*" : Names.quoted(Names.of(item.start)) + ".*";
        }
        return expressions.write(item.expr()) + " AS " + Names.quoted(labelOf(item));
    }

    private String write(FromContext from) {
        StringBuilder sql = new StringBuilder(write(from.relation()));
        for (JoinContext join : from.join()) {
            if (isEmpty(join.relation()) || (join.left != null && join.expr() != null && needsAbsent(join.expr()))) {
                absent.put(aliasOf(join.relation()), true);
            } else {
                sql.append(join.left == null ? " JOIN " : " LEFT JOIN ").append(write(join.relation()));
                sql.append(" ON ").append(join.expr() == null ? "TRUE" : expressions.write(join.expr()));
            }
        }
        return sql.toString();
    }

    private String write(RelationContext relation) {
        if (++relations > MOST_RELATIONS) {
            throw SqlErrors.pastLimit(relation.start, MOST_RELATIONS, "tables in a query on the catalogs");
        } else if (relation.call() != null || relation.name().size() > 1) {
            throw CatalogQuery.unsupported(relation.start, relation.getText());
        } else if (relation.path() != null && !known.contains(Names.last(relation.path()))) {
            throw CatalogQuery.unsupported(relation.start, relation.path().getText());
        }
        String source =
                relation.path() == null ? "(" + write(relation.query()) + ")" : table(Names.last(relation.path()));
        absent.put(aliasOf(relation), false);
        return source + " AS " + Names.quoted(aliasOf(relation));
    }

    /** Whether a condition needs a value to equal one that is always NULL. H2 would scan the table for each row to find that out. */
    private boolean needsAbsent(CatalogSqlParser.ExprContext condition) {
        Deque<CatalogSqlParser.ExprContext> needed = new ArrayDeque<>(List.of(condition));
        while (!needed.isEmpty()) {
            CatalogSqlParser.ExprContext next = needed.pop();
            if (next instanceof CatalogSqlParser.ParenthesizedContext inner && inner.field == null) {
                needed.push(inner.expr());
            } else if (next instanceof CatalogSqlParser.BinaryContext binary
                    && Set.of("AND", "=").contains(Tokens.keyword(binary.symbol))) {
                binary.expr().stream()
                        .filter(operand -> !binary.symbol.getText().equals("=")
                                || operand instanceof CatalogSqlParser.ReferenceContext)
                        .forEach(needed::push);
            } else if (next instanceof CatalogSqlParser.ReferenceContext reference
                    && expressions.write(reference).equals("NULL")) {
                return true;
            }
        }
        return false;
    }

    private String clause(String words, CatalogSqlParser.@Nullable ExprContext expr) {
        return expr == null ? "" : words + expressions.write(expr);
    }

    /** A count of nothing is still a row. */
    private static String emptyItem(ItemContext item, SelectContext select) {
        boolean counts = select.keys == null
                && item.expr() instanceof CatalogSqlParser.FunctionContext function
                && Names.last(function.call().path()).equals("count");
        return (counts ? "COUNT(*)" : "NULL") + " AS " + Names.quoted(labelOf(item));
    }

    private static boolean isEmpty(QueryContext query) {
        return query.select().stream().allMatch(QueryWriter::isEmpty);
    }

    private static boolean isEmpty(SelectContext select) {
        return select.from().stream()
                .anyMatch(from -> isEmpty(from.relation())
                        || from.join().stream().anyMatch(join -> join.left == null && isEmpty(join.relation())));
    }

    private static boolean isEmpty(RelationContext relation) {
        return relation.path() != null
                ? EMPTY.contains(Names.last(relation.path()))
                : relation.query() != null && isEmpty(relation.query());
    }

    /** Grafana takes the search path apart with arrays. It has one schema. */
    private static boolean expandsSearchPath(SelectContext select) {
        return select.from().stream()
                .anyMatch(from -> from.getText().startsWith("string_to_array(current_setting('search_path')"));
    }

    private static String aliasOf(RelationContext relation) {
        return relation.alias != null
                ? Names.of(relation.alias.start)
                : relation.path() != null ? Names.last(relation.path()) : "subquery";
    }

    private static String labelOf(ItemContext item) {
        if (item.label != null || item.bare != null) {
            return Names.of(item.stop);
        }
        CatalogSqlParser.ExprContext expr = item.expr();
        while (expr instanceof CatalogSqlParser.PostfixCastContext cast) {
            expr = cast.expr();
        }
        return expr instanceof CatalogSqlParser.ReferenceContext reference
                ? Names.last(reference.path())
                : expr instanceof CatalogSqlParser.FunctionContext function
                        ? Names.last(function.call().path())
                        : "?column?";
    }

    static <T> String join(List<T> parts, Function<T, String> writer) {
        return parts.stream().map(writer).collect(Collectors.joining(", "));
    }
}
