package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.Twin;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.group.BodyMerger;
import dev.millrace.engine.group.Groups;
import dev.millrace.engine.sharing.LateEntry;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The combine step. It reads only the partials, so it works on a node that does not know their queries. */
public final class Combiner {
    private final Map<Bytes, CellLayout> layouts = new HashMap<>();
    private final BodyMerger merger = new BodyMerger();

    private Combiner() {}

    public static Bytes combine(Lane lane, List<Bytes> partials) {
        ByteWriter out = new ByteWriter();
        if (!lane.hasWindows()) {
            partials.forEach(out::putRaw);
            return out.view();
        }
        Long2ObjectLinkedOpenHashMap<List<PartialEntry>> byQuery = new Long2ObjectLinkedOpenHashMap<>();
        Map<LateEntry.Audience, LateRows> late = new LinkedHashMap<>();
        for (Bytes partial : partials) {
            for (ByteReader in = new ByteReader(partial); in.remaining() > 0; ) {
                PartialEntry entry = PartialEntry.read(in);
                if (Twin.isTwin(entry.queryId())) {
                    LateEntry leftOut = LateEntry.of(entry);
                    late.merge(leftOut.audience(), leftOut.rows(), LateRows::plus);
                } else {
                    byQuery.computeIfAbsent(entry.queryId(), id -> new ArrayList<>())
                            .add(entry);
                }
            }
        }
        late.forEach((audience, rows) -> new LateEntry(audience, rows).write(out));
        Combiner combiner = new Combiner();
        for (List<PartialEntry> entries : byQuery.values()) {
            (entries.size() == 1 ? entries.get(0) : combiner.merge(entries)).write(out);
        }
        return out.view();
    }

    private PartialEntry merge(List<PartialEntry> entries) {
        long faults = 0;
        ByteWriter body = new ByteWriter(0);
        Groups groups = null;
        for (PartialEntry entry : entries) {
            faults += entry.faults();
            ByteReader in = new ByteReader(entry.body());
            if (in.remaining() > 0) {
                Bytes description = in.getBytes();
                if (groups == null) {
                    groups = new Groups(layouts.computeIfAbsent(description, CellLayout::describedBy));
                    body.putBytes(description);
                }
                merger.merge(in, groups);
            }
        }
        if (groups != null) {
            groups.writeBody(body);
        }
        return new PartialEntry(entries.get(0).queryId(), faults, body.view());
    }
}
