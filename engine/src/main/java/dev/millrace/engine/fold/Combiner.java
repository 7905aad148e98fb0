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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The combine step. It reads only the partials, so it works on a node that does not know their queries. */
public final class Combiner {
    private final Map<Bytes, CellLayout> layouts = new HashMap<>();
    private final BodyMerger merger = new BodyMerger();
    private final Long2ObjectLinkedOpenHashMap<Merged> byQuery = new Long2ObjectLinkedOpenHashMap<>();

    private Combiner() {}

    public static Bytes combine(Lane lane, List<Bytes> partials) {
        ByteWriter out = new ByteWriter();
        if (!lane.hasWindows()) {
            partials.forEach(out::putRaw);
            return out.view();
        }
        Combiner combiner = new Combiner();
        Map<LateEntry.Audience, LateRows> late = new LinkedHashMap<>();
        for (Bytes partial : partials) {
            for (ByteReader in = new ByteReader(partial); in.remaining() > 0; ) {
                PartialEntry entry = PartialEntry.read(in);
                if (Twin.isTwin(entry.queryId())) {
                    LateEntry leftOut = LateEntry.of(entry);
                    late.merge(leftOut.audience(), leftOut.rows(), LateRows::plus);
                } else {
                    combiner.add(entry);
                }
            }
        }
        late.forEach((audience, rows) -> new LateEntry(audience, rows).write(out));
        combiner.byQuery.values().forEach(merged -> merged.write(out));
        return out.view();
    }

    private void add(PartialEntry entry) {
        Merged merged = byQuery.get(entry.queryId());
        if (merged == null) {
            byQuery.put(entry.queryId(), new Merged(entry));
        } else {
            merged.add(entry);
        }
    }

    /** One fold's entries so far. A lone body is passed on unread. */
    private final class Merged {
        private final long queryId;
        private long faults;
        private Bytes firstBody;
        private @Nullable Groups groups;

        Merged(PartialEntry first) {
            queryId = first.queryId();
            faults = first.faults();
            firstBody = first.body();
        }

        void add(PartialEntry entry) {
            faults += entry.faults();
            if (firstBody.length() == 0) {
                firstBody = entry.body();
            } else if (entry.body().length() > 0) {
                if (groups == null) {
                    groups = new Groups(layouts.computeIfAbsent(description(), CellLayout::describedBy));
                    merge(firstBody, groups);
                }
                merge(entry.body(), groups);
            }
        }

        void write(ByteWriter out) {
            Bytes body = firstBody;
            if (groups != null) {
                ByteWriter written = new ByteWriter(firstBody.length()).putBytes(description());
                groups.writeBody(written);
                body = written.view();
            }
            new PartialEntry(queryId, faults, body).write(out);
        }

        private Bytes description() {
            return new ByteReader(firstBody).getBytes();
        }

        private void merge(Bytes body, Groups into) {
            ByteReader in = new ByteReader(body);
            in.advance(in.getCount());
            merger.merge(in, into);
        }
    }
}
