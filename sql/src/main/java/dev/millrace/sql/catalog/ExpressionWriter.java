package dev.millrace.sql.catalog;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.catalog.CatalogSqlParser.CallContext;
import dev.millrace.sql.catalog.CatalogSqlParser.ExprContext;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.SessionFacts;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.RuleNode;

/**
 * Writes expressions. Their only types are integers, text and booleans: H2's decimals have no bound on their exponent, so one
 * sum of them could take minutes and gigabytes.
 */
final class ExpressionWriter extends CatalogSqlBaseVisitor<String> {
    private final QueryWriter queries;
    private final SessionFacts facts;
    private int depth;

    ExpressionWriter(QueryWriter queries, SessionFacts facts) {
        this.queries = queries;
        this.facts = facts;
    }

    String write(ExprContext expr) {
        if (++depth > CatalogQuery.MOST_DEPTH) {
            throw SqlErrors.pastLimit(expr.start, CatalogQuery.MOST_DEPTH, "levels in a query on the catalogs");
        }
        String sql = expr.accept(this);
        depth--;
        return sql;
    }

    String list(CatalogSqlParser.ExprsContext exprs) {
        return QueryWriter.join(exprs.expr(), this::write);
    }

    String orderBy(List<CatalogSqlParser.SortKeyContext> keys) {
        QueryWriter.checkKeys(keys);
        return keys.isEmpty()
                ? ""
                : " ORDER BY "
                        + QueryWriter.join(keys, key -> write(key.expr()) + (key.descending == null ? "" : " DESC"));
    }

    /** Any form that has no method here. */
    @Override
    public String visitChildren(RuleNode node) {
        throw CatalogQuery.unsupported(((ParserRuleContext) node).start, node.getText());
    }

    @Override
    public String visitLiteral(CatalogSqlParser.LiteralContext literal) {
        if (literal.INTEGER() != null && Literals.parse(literal.getText(), ColumnType.BIGINT) == null) {
            throw CatalogQuery.unsupported(literal.start, literal.getText());
        }
        return literal.STRING() == null ? literal.getText() : Names.string(Names.textOf(literal.start));
    }

    @Override
    public String visitReference(CatalogSqlParser.ReferenceContext reference) {
        List<CatalogSqlParser.NameContext> parts = reference.path().name();
        String column = Names.last(reference.path());
        if (parts.size() == 1) {
            String fact = facts.functions().get(column.toUpperCase(Locale.ROOT));
            return fact != null && column.startsWith("current_") ? Names.string(fact) : Names.quoted(column);
        }
        String table = Names.of(parts.get(parts.size() - 2).start);
        return queries.isAbsent(table) ? "NULL" : Names.quoted(table) + "." + Names.quoted(column);
    }

    @Override
    public String visitChoice(CatalogSqlParser.ChoiceContext choice) {
        StringBuilder sql = new StringBuilder(choice.subject == null ? "CASE" : "CASE " + write(choice.subject));
        for (int branch = 0; branch < choice.when.size(); branch++) {
            sql.append(" WHEN ").append(write(choice.when.get(branch)));
            sql.append(" THEN ").append(write(choice.then.get(branch)));
        }
        return sql + (choice.otherwise == null ? "" : " ELSE " + write(choice.otherwise)) + " END";
    }

    @Override
    public String visitCast(CatalogSqlParser.CastContext cast) {
        return cast(cast.expr(), cast.type());
    }

    @Override
    public String visitPostfixCast(CatalogSqlParser.PostfixCastContext cast) {
        return cast(cast.expr(), cast.type());
    }

    @Override
    public String visitSubquery(CatalogSqlParser.SubqueryContext subquery) {
        return (subquery.exists == null ? "(" : "EXISTS (") + queries.write(subquery.query()) + ")";
    }

    @Override
    public String visitParenthesized(CatalogSqlParser.ParenthesizedContext parenthesized) {
        return parenthesized.field == null ? write(parenthesized.expr()) : visitChildren(parenthesized);
    }

    @Override
    public String visitCollated(CatalogSqlParser.CollatedContext collated) {
        return write(collated.expr());
    }

    /** The only arrays that there is a use for are the parts of a name, and the schemas in use. */
    @Override
    public String visitSubscript(CatalogSqlParser.SubscriptContext subscript) {
        ExprContext array = subscript.expr(0);
        array = array instanceof CatalogSqlParser.ParenthesizedContext inner && inner.field == null
                ? inner.expr()
                : array;
        if (array instanceof CatalogSqlParser.FunctionContext function
                && Names.last(function.call().path()).equals("current_schemas")) {
            String schemas =
                    function.getText().toLowerCase(Locale.ROOT).endsWith("(true)") ? "'pg_catalog.public'" : "'public'";
            return "name_part(" + schemas + ", " + write(subscript.expr(1)) + ")";
        }
        return "name_part(" + write(argumentOf("parse_ident", array)) + ", " + write(subscript.expr(1)) + ")";
    }

    @Override
    public String visitNegative(CatalogSqlParser.NegativeContext negative) {
        return "(0 - " + integer(negative.expr()) + ")";
    }

    /** H2 would read text in arithmetic as a decimal. */
    @Override
    public String visitBinary(CatalogSqlParser.BinaryContext binary) {
        String symbol = binary.symbol.getText();
        Function<ExprContext, String> operand = "+-*/%".contains(symbol) ? this::integer : this::write;
        return "(" + operand.apply(binary.expr(0)) + " " + symbol + " " + operand.apply(binary.expr(1)) + ")";
    }

    @Override
    public String visitInfix(CatalogSqlParser.InfixContext infix) {
        String symbol = infix.symbol.getText();
        if (symbol.equals("&")) {
            return "BITAND(" + integer(infix.expr(0)) + ", " + integer(infix.expr(1)) + ")";
        }
        String operands = write(infix.expr(0)) + ", " + write(infix.expr(1));
        return symbol.equals("||")
                ? "joined(" + operands + ")"
                : negated(symbol.startsWith("!"), "matches_regex(" + operands + ", " + symbol.endsWith("*") + ")");
    }

    @Override
    public String visitLike(CatalogSqlParser.LikeContext like) {
        boolean ignoresCase = Tokens.keyword(like.symbol).equals("ILIKE");
        String pattern = like.expr(1) instanceof CatalogSqlParser.EscapedContext escaped
                ? write(escaped.expr()) + ", " + Names.string(Names.textOf(escaped.stop))
                : write(like.expr(1)) + ", '\\'";
        return negated(
                like.not != null, "matches_like(" + write(like.expr(0)) + ", " + pattern + ", " + ignoresCase + ")");
    }

    @Override
    public String visitIn(CatalogSqlParser.InContext in) {
        String candidates = in.query() == null ? list(in.exprs()) : queries.write(in.query());
        return negated(in.not != null, "(" + write(in.expr()) + " IN (" + candidates + "))");
    }

    @Override
    public String visitQuantified(CatalogSqlParser.QuantifiedContext test) {
        boolean any = Tokens.keyword(test.quantifier).equals("ANY");
        if (test.expr(1) instanceof CatalogSqlParser.ArrayContext array
                && array.exprs() != null
                && (any ? Set.of("=") : Set.of("<>", "!=")).contains(test.symbol.getText())) {
            return negated(!any, "(" + write(test.expr(0)) + " IN (" + list(array.exprs()) + "))");
        }
        throw CatalogQuery.unsupported(test.quantifier, test.getText());
    }

    @Override
    public String visitTruth(CatalogSqlParser.TruthContext test) {
        return negated(test.not != null, "(" + write(test.expr()) + " IS " + test.truth.getText() + ")");
    }

    @Override
    public String visitNegation(CatalogSqlParser.NegationContext negation) {
        return negated(true, write(negation.expr()));
    }

    @Override
    public String visitFunction(CatalogSqlParser.FunctionContext function) {
        CallContext call = function.call();
        String name = Names.last(call.path());
        return switch (name) {
            case "coalesce",
                    "nullif",
                    "lower",
                    "length",
                    "count",
                    "min",
                    "max",
                    "bool_or",
                    "bool_and",
                    "row_number",
                    "format_type" -> plain(name, call);
            case "replace" -> plain("replaced", call);
            case "quote_ident" -> plain("quote_name", call);
            case "pg_table_is_visible", "pg_type_is_visible", "has_schema_privilege", "has_table_privilege" -> "TRUE";
            case "pg_get_userbyid" -> "'millrace'";
            case "pg_encoding_to_char" -> "'UTF8'";
            case "obj_description" -> "description_of(" + write(argumentOf(name, function)) + ")";
            case "to_regclass", "to_regtype" -> oidOf(argumentOf(name, function), name.equals("to_regclass"));
            case "array_length" -> "name_parts(" + write(argumentOf("parse_ident", argumentOf(name, function))) + ")";
            case "current_setting" ->
                "(SELECT setting FROM " + queries.table("pg_settings") + " AS named WHERE named.name = lower("
                        + write(argumentOf(name, function)) + "))";
            // Nothing has a default, a comment, a size on disk, or any of the catalogs' arrays of options and rights.
            case "pg_get_expr", "pg_get_serial_sequence", "col_description", "shobj_description", "array_to_string" ->
                "NULL";
            case "pg_table_size", "pg_relation_size", "pg_total_relation_size", "pg_size_pretty" -> "NULL";
            default -> other(name, call);
        };
    }

    /** A function that describes a row of an empty catalog need not be known. */
    private String other(String name, CallContext call) {
        String fact = facts.functions().get(name.toUpperCase(Locale.ROOT));
        if (fact != null) {
            return Names.string(fact);
        } else if (name.startsWith("pg_get_")
                && call.exprs() != null
                && write(call.exprs().expr(0)).equals("NULL")) {
            return "NULL";
        }
        throw CatalogQuery.unsupported(call.start, name);
    }

    private String plain(String name, CallContext call) {
        String arguments = call.star != null ? "*" : call.exprs() == null ? "" : list(call.exprs());
        String sql = name + (call.distinct == null ? "(" : "(DISTINCT ") + arguments + ")";
        CatalogSqlParser.OverContext over = call.over();
        return over == null
                ? sql
                : sql + " OVER (" + (over.exprs() == null ? "" : "PARTITION BY " + list(over.exprs()))
                        + orderBy(over.sortKey()) + ")";
    }

    private String cast(ExprContext value, CatalogSqlParser.TypeContext type) {
        String name = Names.last(type.path());
        boolean isText = value.start.getType() == CatalogSqlLexer.STRING;
        return switch (name) {
            case "text", "varchar", "name", "char", "bpchar" -> "CAST(" + write(value) + " AS VARCHAR)";
            case "bool", "boolean" -> "(CAST(" + write(value) + " AS VARCHAR) IN ('t', 'true', 'TRUE'))";
            case "oid", "int", "integer", "int2", "int4", "int8", "smallint", "bigint" -> integer(value);
            case "regclass" -> isText ? oidOf(value, true) : write(value);
            case "regtype" -> isText ? oidOf(value, false) : "format_type(" + write(value) + ", NULL)";
            default -> throw CatalogQuery.unsupported(type.start, type.getText());
        };
    }

    private String oidOf(ExprContext name, boolean ofClass) {
        return "(SELECT oid FROM " + queries.table(ofClass ? "pg_class" : "pg_type") + " AS named WHERE named."
                + (ofClass ? "relname" : "typname") + " = name_part(" + write(name) + ", -1))";
    }

    private String integer(ExprContext value) {
        return "CAST(" + write(value) + " AS BIGINT)";
    }

    /** The first argument of what must be a call of this function. */
    private static ExprContext argumentOf(String name, ExprContext expr) {
        if (expr instanceof CatalogSqlParser.FunctionContext function
                && Names.last(function.call().path()).equals(name)
                && function.call().exprs() != null) {
            return function.call().exprs().expr(0);
        }
        throw CatalogQuery.unsupported(expr.start, expr.getText());
    }

    private static String negated(boolean not, String condition) {
        return not ? "(NOT " + condition + ")" : condition;
    }
}
