package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.Twin;
import dev.millrace.engine.group.BodySlices;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;

/**
 * Deals a partial into hands that together mean the same. Every node deals a group into the same hand, so combining each hand on its own
 * merges as much as combining whole partials. Like the {@link Combiner}, it needs to know none of the queries.
 */
public final class Dealer {
    /** A smaller entry goes whole to its query's hand, which takes only a copy. */
    public static final int LEAST_BYTES_DEALT_BY_KEY = 4096;

    private Dealer() {}

    public static List<Bytes> deal(Lane lane, Bytes partial, int hands, int leastBytesDealtByKey) {
        if (hands == 1) {
            return List.of(partial);
        }
        ByteWriter[] out = new ByteWriter[hands];
        Arrays.setAll(out, hand -> new ByteWriter(partial.length() / hands * 9 / 8));
        for (ByteReader in = new ByteReader(partial); in.remaining() > 0; ) {
            PartialEntry entry = PartialEntry.read(in);
            int own = Math.floorMod(HashCommon.mix(entry.queryId()), hands);
            if (!lane.hasWindows()
                    || Twin.isTwin(entry.queryId())
                    || entry.body().length() < leastBytesDealtByKey) {
                entry.write(out[own]);
                continue;
            }
            List<Bytes> bodies = BodySlices.deal(entry.body(), hands);
            for (int hand = 0; hand < hands; hand++) {
                long faults = hand == own ? entry.faults() : 0;
                if (faults > 0 || bodies.get(hand).length() > 0) {
                    new PartialEntry(entry.queryId(), faults, bodies.get(hand)).write(out[hand]);
                }
            }
        }
        return Arrays.stream(out).map(ByteWriter::view).toList();
    }
}
