package dev.millrace.engine.fold;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.match.Term;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.Invariants;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A filter and a shape, with the queries that read them, newest first. */
final class SharedFold {
    /** One query's place among its fold's. */
    static final class Member {
        final RegisteredQuery query;
        final SharedFold fold;
        long endsAt = Long.MAX_VALUE;
        private @Nullable Member newer;
        private @Nullable Member older;

        private Member(RegisteredQuery query, SharedFold fold) {
            this.query = query;
            this.fold = fold;
        }
    }

    final FoldIdentity identity;
    final Template template;
    final int slot;

    /** Whether it takes rows, and as what its filter is in the index. */
    boolean isMatching;

    @Nullable
    Term terms;

    @Nullable
    Family family;

    /** Null if it could not be swept. */
    @Nullable
    SweepPlan sweepPlan;

    /** See {@link ScopeGraph#ladderKeyOf}. */
    long ladderKey;

    /** See {@link ScopeGraph#listKeyOf}. */
    long listKey;

    private @Nullable Member newest;
    private int endless;

    /** How many of the other members end at each time. There may be 100,000, and most folds never have one. */
    private @Nullable TreeMap<Long, Integer> ends;

    SharedFold(FoldIdentity identity, Template template, int slot) {
        this.identity = identity;
        this.template = template;
        this.slot = slot;
    }

    boolean isSwept() {
        return sweepPlan != null && sweepPlan.lead != null;
    }

    /** It has a second one while it is swept. */
    void forEachSlot(ObjIntConsumer<Template> action) {
        action.accept(template, slot);
        if (sweepPlan != null && sweepPlan.lead != null) {
            action.accept(sweepPlan.lead.templateOf(sweepPlan.at), sweepPlan.lead.slotOf(sweepPlan.at));
        }
    }

    Member join(RegisteredQuery query) {
        Member member = new Member(query, this);
        if (newest != null) {
            Invariants.check(newest.query.startsAt() <= query.startsAt(), "a later query starts no earlier");
            member.older = newest;
            newest.newer = member;
        }
        newest = member;
        count(member.endsAt, 1);
        publishNewest();
        return member;
    }

    void end(Member member, long endsAt) {
        count(member.endsAt, -1);
        member.endsAt = endsAt;
        count(endsAt, 1);
        publishNewest();
    }

    /** Returns whether any query is left. */
    boolean leave(Member member) {
        count(member.endsAt, -1);
        if (member.older != null) {
            member.older.newer = member.newer;
        }
        if (member.newer != null) {
            member.newer.older = member.older;
        } else {
            newest = member.older;
        }
        publishNewest();
        return newest != null;
    }

    boolean hasEndedBy(long time) {
        return endless == 0 && (ends == null || ends.higherKey(time) == null);
    }

    /** Its queries that have not ended by then, oldest first. */
    List<RegisteredQuery> queriesFrom(long time) {
        List<RegisteredQuery> queries = new ArrayList<>();
        for (Member member = newest; member != null; member = member.older) {
            if (time < member.endsAt) {
                queries.add(member.query);
            }
        }
        Collections.reverse(queries);
        return queries;
    }

    private void count(long endsAt, int more) {
        if (endsAt == Long.MAX_VALUE) {
            endless += more;
        } else {
            ends = Objects.requireNonNullElseGet(ends, TreeMap::new);
            ends.merge(endsAt, more, (before, step) -> before + step == 0 ? null : before + step);
        }
    }

    private void publishNewest() {
        RegisteredQuery query = newest == null || newest.endsAt != Long.MAX_VALUE ? null : newest.query;
        forEachSlot((own, ownSlot) -> own.newestQueries.set(ownSlot, query));
    }

    /** The query that names the fold in a {@link PartialEntry} of rows accepted then, or null if none sees them. */
    @Nullable
    RegisteredQuery newestLiveAt(long time) {
        for (Member member = newest; member != null; member = member.older) {
            if (member.query.startsAt() <= time && time < member.endsAt) {
                return member.query;
            }
        }
        return null;
    }
}
