package dev.millrace.cluster.status;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.text.RejectedRows;
import java.util.Comparator;
import java.util.List;

/** Lists the streams that have taken rejected rows, for status. */
final class RejectedStreams {
    private RejectedStreams() {}

    /** Those with the most come first. */
    static List<ClusterStatus.Rejected> list(ClusterView view) {
        return view.catalog().liveStreams().stream()
                .filter(stream -> RejectedRows.areKeptIn(stream.name(), stream.schema()))
                .map(stream -> new ClusterStatus.Rejected(stream.name().written(), view.nextOffset(stream.id())))
                .filter(rejected -> rejected.count() > 0)
                .sorted(Comparator.comparingLong(ClusterStatus.Rejected::count).reversed())
                .toList();
    }
}
