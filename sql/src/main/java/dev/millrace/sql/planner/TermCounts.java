package dev.millrace.sql.planner;

import dev.millrace.sql.plan.Expr;
import java.util.IdentityHashMap;
import org.antlr.v4.runtime.Token;

/**
 * Measures expressions while they are built, so that none past the limit is ever walked or built upon. Each call is counted once, however
 * often it is repeated, so this takes time in proportion to the text.
 */
final class TermCounts {
    private final IdentityHashMap<Expr, Long> byCall = new IdentityHashMap<>(0);

    /** Gives the terms of those before it and its own together. */
    long add(long before, Expr expr, Token place) {
        long terms = before + of(expr);
        PlanBudget.checkTerms(terms, place);
        return terms;
    }

    private long of(Expr expr) {
        if (!(expr instanceof Expr.Call call)) {
            return PlanBudget.termsOfLeaf(expr);
        }
        Long terms = byCall.get(call);
        if (terms == null) {
            long sum = 1;
            for (Expr operand : call.operands()) {
                sum += of(operand);
            }
            terms = sum;
            byCall.put(call, terms);
        }
        return terms;
    }
}
