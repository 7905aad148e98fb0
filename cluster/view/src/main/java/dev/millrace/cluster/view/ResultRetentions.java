package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level9;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How far each query's results have expired. A replacement may lengthen the retention of those that are stored, but brings none back. */
public final class ResultRetentions implements ViewPart {
    private final ClusterView view;

    /** By the id of each life that has had any. */
    private final Map<Long, Change.RetentionLengthened> lengthenings = new TreeMap<>();

    private @Nullable Map<Long, Long> lengthenedMs;

    ResultRetentions(ClusterView view) {
        this.view = view;
    }

    public boolean canBeLengthened() {
        return view.follows(Level9.RETENTIONS_OF_RESULTS_CAN_BE_LENGTHENED);
    }

    /** The life's results through this place are past their retention. */
    public long expiredThrough(QueryInfo life) {
        Change.RetentionLengthened last = lengthenings.get(life.id());
        return last == null
                ? view.expiredThrough(life.retentionMs())
                : Math.max(view.expiredThrough(last.retentionMs()), last.expiredThrough());
    }

    /** By id, the retentions of the lives and twins whose results may have been stored for a shorter one. The map never changes. */
    public Map<Long, Long> lengthenedMs() {
        if (lengthenedMs == null) {
            Map<Long, Long> byId = new HashMap<>();
            TwinRetentions twins = new TwinRetentions(view);
            lengthenings.forEach((id, last) -> {
                byId.put(id, last.retentionMs());
                QueryInfo life = view.catalog().query(id);
                for (LateSource source : life == null ? List.<LateSource>of() : LateSource.of(life, view)) {
                    byId.put(source.twin().id(), twins.of(source.twin()));
                }
            });
            lengthenedMs = Collections.unmodifiableMap(byId);
        }
        return lengthenedMs;
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.RetentionLengthened.class, this::lengthen);
        changes.on(Change.QueriesExpired.class, expired -> forgetWithTheCatalog());
    }

    private void lengthen(Change.RetentionLengthened change) {
        view.catalog().lengthen(change.queryId(), change.retentionMs());
        lengthenings.merge(
                change.queryId(),
                change,
                (earlier, later) -> new Change.RetentionLengthened(
                        later.queryId(),
                        Math.max(earlier.retentionMs(), later.retentionMs()),
                        Math.max(earlier.expiredThrough(), later.expiredThrough())));
        lengthenedMs = null;
    }

    private void forgetWithTheCatalog() {
        if (lengthenings.keySet().removeIf(id -> view.catalog().query(id) == null)) {
            lengthenedMs = null;
        }
    }

    @Override
    public void snapshot(List<Change> changes) {
        changes.addAll(lengthenings.values());
    }

    @Override
    public void clear() {
        lengthenings.clear();
        lengthenedMs = null;
    }
}
