package dev.millrace.simulator.workload;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.engine.Lookup;
import dev.millrace.records.Invariants;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.LatestRead;
import dev.millrace.simulator.history.StreamSpec;
import java.util.List;
import java.util.stream.LongStream;

/** Creates a query that keeps each key's latest row, and looks some keys or all of them up. */
final class LatestReader {
    private final Fleet fleet;
    private final History history;
    private final StreamSpec stream;
    private boolean created;

    LatestReader(Fleet fleet, History history, Definer definer, StreamSpec stream) {
        this.fleet = fleet;
        this.history = history;
        this.stream = stream;
        definer.define(LatestRead.NAME, LatestRead.sql(stream), reply -> created = true);
    }

    void readOnce() {
        if (!created) {
            return;
        }
        List<Long> keys = fleet.dice().chance(0.5)
                ? null
                : fleet.dice()
                        .someOf(
                                LongStream.rangeClosed(0, LatestRead.KEYS)
                                        .boxed()
                                        .toList(),
                                0.2);
        Lookup lookup = keys == null ? new Lookup.Parts(0, Lookup.PARTS) : lookupOf(keys);
        long askedAt = fleet.world().wallMs();
        fleet.call(
                "latest",
                fleet.anyHost(),
                node -> node.latest(LatestRead.NAME, lookup),
                lines -> history.latestReads.add(
                        new LatestRead(stream, keys, (ResultLine.Raised) lines.get(0), askedAt)),
                error -> Invariants.check(error == null || error.code().retryable(), "a lookup can be retried"));
    }

    private static Lookup lookupOf(List<Long> keys) {
        ByteWriter values = new ByteWriter();
        keys.forEach(key -> values.putByte(ResultValues.INTEGER).putSigned(key));
        return new Lookup.Keys(values.view());
    }
}
