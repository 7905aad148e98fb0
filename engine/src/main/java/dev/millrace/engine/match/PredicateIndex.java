package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The filters of many folds over one stream. Matching costs a pass for each route, and then only what matches. */
public final class PredicateIndex {
    /**
     * So many templates of a route get a matcher each, whose pairs need no sorting. The rest share one, so that the
     * passes over the rows stay few.
     */
    private static final int OWN_MATCHERS = 4;

    /** Past this many routes, an expression that would need a new one is left to the residual. */
    private static final int EXPRESSION_ROUTES = 32;

    private final Map<Matcher.Key, Matcher> matchers = new LinkedHashMap<>();
    private final Object2IntOpenHashMap<Route> matchersOfRoute = new Object2IntOpenHashMap<>();
    private final Map<Residual.Shape, Residual> residualsByShape = new HashMap<>();
    private final Slots<Residual> residuals = new Slots<>();
    private final ConstantFolder constantFolder = new ConstantFolder();
    private final Terms terms = new Terms();

    private final boolean usesLadders;

    public PredicateIndex(boolean usesLadders) {
        this.usesLadders = usesLadders;
    }

    /** Returns what to {@link #remove} later, which is null for a filter that plainly nothing can pass. */
    public @Nullable Term add(Expr written, int template, int slot) {
        Expr filter = constantFolder.fold(written);
        List<Clause> clauses = FilterSplitter.ANY_EXPRESSION.split(filter);
        if (matchersOfRoute.size() >= EXPRESSION_ROUTES
                && !clauses.stream().allMatch(clause -> matchersOfRoute.containsKey(clause.route()))) {
            clauses = FilterSplitter.COLUMNS_ONLY.split(filter);
        }
        Term chain = null;
        for (Clause clause : clauses) {
            if (!clause.range().isEmpty()) {
                int id = terms.all.next();
                Matcher matcher = matcherFor(clause.route(), template);
                chain = new Term(id, matcher, matcher.add(id, clause), useResidual(clause), chain);
                boolean alone = clauses.size() == 1 && chain.buckets.length == 1 && chain.residual == null;
                terms.add(chain, template, slot, usesLadders && alone);
            }
        }
        return chain;
    }

    public void remove(@Nullable Term chain) {
        for (Term term = chain; term != null; term = term.next) {
            term.matcher.remove(term);
            terms.all.remove(term.id);
            if (term.matcher.isEmpty()) {
                Matcher.Key key = term.matcher.key();
                matchers.remove(key);
                matchersOfRoute.addTo(key.route(), -1);
                matchersOfRoute.remove(key.route(), 0);
            }
            if (term.residual != null && --term.residual.residual().uses == 0) {
                residualsByShape.remove(term.residual.residual().shape);
                residuals.remove(term.residual.residual().id);
            }
        }
    }

    /** Tells the sink of every fold that each of these rising rows passes, once. */
    public void match(ColumnBatch batch, int[] rows, int count, MatchWorkspace work, MatchSink sink) {
        for (Matcher matcher : matchers.values()) {
            matcher.match(batch, rows, count, work, new Dispatcher(matcher, batch, terms, work, sink));
        }
    }

    private Matcher matcherFor(Route route, int template) {
        Matcher.Key own = new Matcher.Key(route, template);
        Matcher matcher = matchers.get(own);
        if (matcher != null) {
            return matcher;
        }
        Matcher.Key key = matchersOfRoute.getInt(route) < OWN_MATCHERS ? own : new Matcher.Key(route, Matcher.MIXED);
        return matchers.computeIfAbsent(key, absent -> {
            matchersOfRoute.addTo(route, 1);
            return new Matcher(key);
        });
    }

    private Residual.@Nullable Use useResidual(Clause clause) {
        if (clause.residual().isEmpty()) {
            return null;
        }
        List<Expr> constants = new ArrayList<>();
        Expr condition = FilterSplitter.connect(Operator.AND, clause.residual());
        Residual.Shape shape = Residual.shapeOf(condition, constants);
        Residual residual = residualsByShape.get(shape);
        if (residual == null) {
            residual = new Residual(residuals.next(), shape);
            residuals.add(residual);
            residualsByShape.put(shape, residual);
        }
        residual.uses++;
        Expr[] operands = constants.toArray(Expr[]::new);
        return clause.route().isIndexed()
                ? new Residual.Use(residual, operands, null, null)
                : new Residual.Use(residual, operands, condition, Threshold.in(condition));
    }
}
