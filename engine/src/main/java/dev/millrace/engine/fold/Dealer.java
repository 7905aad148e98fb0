package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.Twin;
import dev.millrace.engine.group.BodySlices;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * Deals a partial into hands that together mean the same. A group's hand follows from its key alone, and all that has no key goes to the
 * first. So what a record adds to a query is in the same hand however its batch was folded, and hands from different runs can be joined.
 * Like the {@link Combiner}, it needs to know none of the queries.
 */
public final class Dealer {
    private Dealer() {}

    public static List<Bytes> deal(Lane lane, Bytes partial, int hands) {
        if (hands == 1) {
            return List.of(partial);
        }
        ByteWriter[] out = new ByteWriter[hands];
        Arrays.setAll(out, hand -> new ByteWriter(partial.length() / hands * 9 / 8));
        for (ByteReader in = new ByteReader(partial); in.remaining() > 0; ) {
            PartialEntry entry = PartialEntry.read(in);
            if (!lane.hasWindows()
                    || Twin.isTwin(entry.queryId())
                    || entry.body().length() == 0) {
                entry.write(out[0]);
                continue;
            }
            List<Bytes> bodies = BodySlices.deal(entry.body(), hands);
            for (int hand = 0; hand < hands; hand++) {
                long faults = hand == 0 ? entry.faults() : 0;
                if (faults > 0 || bodies.get(hand).length() > 0) {
                    new PartialEntry(entry.queryId(), faults, bodies.get(hand)).write(out[hand]);
                }
            }
        }
        return Arrays.stream(out).map(ByteWriter::view).toList();
    }
}
