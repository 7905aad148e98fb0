package dev.millrace.sql.planner;

import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.CallContext;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Gives meaning to the parts of an expression that depend on where it stands. */
interface Resolver {
    Expr resolve(ReferenceContext reference, Clause clause);

    Expr aggregate(Aggregate aggregate, Token place);

    /** The same for all expressions that can name one another. */
    default Flavours flavours() {
        return new Flavours();
    }

    /** Whether the SUM of a BIGINT divides as PostgreSQL's does, with a fraction. In a standing query it is an integer like any other. */
    default boolean sumsAreNumeric() {
        return false;
    }

    /** A scalar function, whose name is in capitals. */
    default Expr call(String function, List<Expr> arguments, Token place) {
        return Functions.call(function, arguments, place);
    }

    /** Null unless the call has a meaning of its own here. */
    default @Nullable Expr ownCall(CallContext call, Function<ConditionContext, Expr> binder) {
        if (call.variable != null) {
            throw SqlErrors.bad(call.star, "a name can stand before * only in MATCH_RECOGNIZE");
        }
        return null;
    }

    /** For a function that looks at a key's previous record. */
    default Series series(Token function) {
        throw SqlErrors.bad(
                function,
                Tokens.keyword(function) + " works only in a standing query; put it in a CREATE QUERY, and read that");
    }

    default Expr parameter(Token place) {
        throw SqlErrors.bad(place, "there is no parameter " + SqlErrors.quote(place.getText()));
    }
}
