package dev.millrace.sql.planner;

import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;
import org.antlr.v4.runtime.Token;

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

    /** For a function that looks at a key's previous record. */
    default Series series(Token function) {
        throw SqlErrors.bad(function, Tokens.keyword(function) + " works only in a standing query");
    }

    default Expr parameter(Token place) {
        throw SqlErrors.bad(place, "there is no parameter " + SqlErrors.quote(place.getText()));
    }
}
