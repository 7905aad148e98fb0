package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.PlanFacts;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SourceReaders;
import dev.millrace.cluster.view.Spread;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Notice;
import dev.millrace.records.ToldStretches;
import java.util.List;
import java.util.Optional;

/** A source reports its loss afterwards, when a sink whose query has ended has no subscription to hear it from. */
final class LateLosses {
    private LateLosses() {}

    /** The first stretch that such a sink's queries lacked at their ends, and that its receiver has not been told of. */
    static Optional<ResultLine.StreamNotice> nextFor(Sink sink, ToldStretches told, ClusterView view) {
        Catalog catalog = view.catalog();
        SourceReaders readers = new SourceReaders(view, new PlanFacts());
        for (QueryInfo life : catalog.rememberedLives(sink.query())) {
            long end = catalog.worksUntil(life);
            if (!sink.canFollow(life) || end <= sink.createdAt()) {
                continue;
            }
            for (Change.SourceLost loss : lossesAround(end, view)) {
                Spread.Hit hit = readers.hitsOf(loss).apply(life);
                if (hit == null || hit.stamps().from() >= end) {
                    continue;
                }
                Gap stamps = hit.stamps();
                List<Notice> news =
                        told.newsIn(new Notice(Notice.Cause.LOST, stamps.from(), stamps.to(), 0, 0, hit.onward()));
                // A loss that goes on past the end is no news. One too old to be remembered would be told for ever.
                if (!news.isEmpty()
                        && news.get(0).from() < end
                        && told.plus(news.get(0)).newsIn(news.get(0)).isEmpty()) {
                    return Optional.of(new ResultLine.StreamNotice(
                            catalog.stream(hit.streamId()).name().written(), news.get(0), List.of()));
                }
            }
        }
        return Optional.empty();
    }

    /** A derived stream's are logged before the results that they concern. */
    private static List<Change.SourceLost> lossesAround(long time, ClusterView view) {
        return view.sourceLosses()
                .all()
                .filter(loss -> loss.span().from() < time && time < loss.span().to())
                .filter(loss -> !view.catalog().stream(loss.streamId()).schema().isDerived())
                .toList();
    }
}
