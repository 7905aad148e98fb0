package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.NotedPlan;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.StoredPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells each sequence in a {@link Draft} whether records came before it, so that a key's first step may be missing. */
final class LateStarts {
    private final ClusterView view;
    /** By the keys of the names of what the draft defines: whether any record lies under it. */
    private final Map<String, Boolean> ofStreams = new HashMap<>();

    private final Map<String, Boolean> ofQueries = new HashMap<>();

    LateStarts(ClusterView view) {
        this.view = view;
    }

    void note(Definition.OfDerived derived) {
        ofStreams.put(derived.stream().key(), anyHasPast(derived.plan()));
    }

    /** A plan of release 0.2.0 has no place for the answer, and stays as it is. */
    Definition.OfQuery told(Definition.OfQuery query) {
        boolean isLate = streamHasPast(query.stream());
        ofQueries.put(query.name().key(), isLate);
        if (isLate
                && query.name().isInternal()
                && StoredPlan.decode(query.encodedPlan()).plan() instanceof QueryPlan.Sequence sequence) {
            return query.withPlan(NotedPlan.decode(query.encodedPlan())
                    .withBare(sequence.joiningLate())
                    .encode());
        }
        return query;
    }

    private boolean anyHasPast(Derivation derivation) {
        return derivation.inputs().stream().map(Derivation.Input::query).anyMatch(this::queryHasPast);
    }

    private boolean queryHasPast(Name query) {
        Boolean known = ofQueries.get(query.key());
        if (known == null) {
            List<QueryInfo> lives = view.catalog().lives(query);
            QueryInfo newest = lives.isEmpty() ? null : lives.get(lives.size() - 1);
            known = newest != null
                    && !newest.isDropped()
                    && hasPast(newest.registration().streamId());
            ofQueries.put(query.key(), known);
        }
        return known;
    }

    private boolean streamHasPast(Name name) {
        StreamInfo stream = view.catalog().stream(name);
        return ofStreams.getOrDefault(name.key(), stream != null && view.nextOffset(stream.id()) > 0);
    }

    boolean hasPast(int streamId) {
        DerivedStream derived = view.derived().get(streamId);
        return derived == null ? view.nextOffset(streamId) > 0 : anyHasPast(derived.plan());
    }
}
