package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.Tokens;
import org.jspecify.annotations.Nullable;

/** Plans the statements about owners and teams. Their names are users' names, whose case matters with or without quotes. */
final class OwnerPlanner {
    private OwnerPlanner() {}

    static Statement plan(SqlParser.OwnershipContext statement) {
        int line = statement.start.getLine();
        if (statement instanceof SqlParser.ChangeOwnerContext change) {
            return new Statement.ChangeOwner(Tokens.name(change.query), line, ownerOf(change.owner));
        } else if (statement instanceof SqlParser.ChangeTeamContext change) {
            return new Statement.ChangeTeam(ownerOf(change.team), line, ownerOf(change.user), change.ADD() != null);
        }
        SqlParser.LimitOwnerContext limit = (SqlParser.LimitOwnerContext) statement;
        return new Statement.LimitQueries(ownerOf(limit.owner), line, mostOf(limit.quota()));
    }

    private static @Nullable Integer mostOf(SqlParser.QuotaContext quota) {
        if (!Tokens.name(quota.name()).key().equals("max_queries")) {
            throw SqlErrors.bad(quota.start, "the only option here is max_queries");
        } else if (quota.INTEGER() == null) {
            return null;
        } else if (Literals.parse(quota.INTEGER().getText(), ColumnType.INT) instanceof Expr.LongLiteral most
                && most.value() <= Limits.QUERIES) {
            return (int) most.value();
        }
        throw SqlErrors.pastLimit(quota.INTEGER().getSymbol(), Limits.QUERIES, "queries");
    }

    private static String ownerOf(SqlParser.NameContext written) {
        String name = Tokens.name(written).written();
        if (!Name.isOfUser(name)) {
            throw SqlErrors.bad(written.start, "the name of a user or team is " + Name.USER_RULE);
        }
        return name;
    }
}
