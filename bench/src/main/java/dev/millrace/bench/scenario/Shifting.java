package dev.millrace.bench.scenario;

import dev.millrace.bench.workload.Schedule;
import dev.millrace.client.ProducerOptions;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;

/** Each of the storm's regions sends to its own tenth of the nodes, so the hot nodes change when the storm moves. */
final class Shifting extends OneCoreNodes {
    Shifting() {
        super("shifting", 3_000_000, 40);
    }

    @Override
    public ProducerOptions producerOptions(int region, Schedule schedule, List<URI> nodes) {
        return throughATenth(region, schedule, nodes);
    }

    static ProducerOptions throughATenth(int region, Schedule schedule, List<URI> nodes) {
        ProducerOptions options = ProducerOptions.DEFAULTS.withSpreading(false).withEntryNodes(nodes);
        int turn = schedule.stormRegions().indexOf(region);
        if (turn < 0) {
            return options;
        }
        int tenth = tenthOf(nodes.size());
        int first = turn * nodes.size() / schedule.stormRegions().size();
        return options.withEntryNodes(IntStream.range(first, first + tenth)
                .mapToObj(index -> nodes.get(index % nodes.size()))
                .toList());
    }
}
