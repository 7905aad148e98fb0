package dev.millrace.engine.sharing;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Equal for queries that share a fold. It keeps only a hash and one query's encoded plan, which it decodes to settle a
 * match, so it is both small and exact.
 */
public final class FoldIdentity {
    private final RegisteredQuery example;
    private final int hash;
    private final boolean dependsOnStart;

    public FoldIdentity(RegisteredQuery query, QueryPlan plan, FoldShape shape) {
        Cutoff cutoff = Cutoff.of(query, plan);
        dependsOnStart = cutoff != null && cutoff.startsBetweenEndsInAZone();
        example = query;
        hash = Long.hashCode(
                Exprs.mix(shape.hashWith(plan.filter()), query.streamId()) + (dependsOnStart ? query.startsAt() : 0));
    }

    /** The query that the fold was first made for. It may have ended since. */
    public RegisteredQuery example() {
        return example;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FoldIdentity that && hash == that.hash && share(example, that.example);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    private boolean share(RegisteredQuery one, RegisteredQuery other) {
        if (!one.readsSameRowsAs(other) || one.lane() != other.lane() || one.partition() != other.partition()) {
            return false;
        }
        if (Arrays.equals(one.encodedPlan(), other.encodedPlan())) {
            return !dependsOnStart || one.startsAt() == other.startsAt();
        }
        QueryPlan plan = one.plan();
        QueryPlan otherPlan = other.plan();
        return plan.filter().equals(otherPlan.filter())
                && FoldShape.inGraph(plan).equals(FoldShape.inGraph(otherPlan))
                && Objects.equals(Cutoff.of(one, plan), Cutoff.of(other, otherPlan));
    }
}
