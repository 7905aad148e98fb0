package dev.millrace.cluster.shards;

import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowNote;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.records.wire.Bytes;
import java.util.HashMap;
import java.util.Map;

/** Leaves out the windows that a query closes in its last tick, but that are its heir's to give. It is used on their queue. */
final class Handovers {
    private record Cut(long lastEnd, long tickTime) {}

    private final Map<Long, Cut> byQuery = new HashMap<>();
    private final RuleChange rules = new RuleChange();

    void changeRulesAt(Edition edition, long time) {
        rules.setTime(edition, time);
    }

    void add(long queryId, long lastEnd, long tickTime) {
        byQuery.put(queryId, new Cut(lastEnd, tickTime));
    }

    /** For the results of an advance to this time. */
    ResultBlock trim(ResultBlock results, long time) {
        ResultBlock kept = trim(results);
        byQuery.values().removeIf(cut -> cut.tickTime <= time);
        return kept;
    }

    /** For some of them, before that advance has ended. */
    ResultBlock trim(ResultBlock results) {
        if (byQuery.isEmpty()) {
            return results;
        }
        BlockBuilder kept = new BlockBuilder();
        for (int window = 0; window < results.windowCount(); window++) {
            Cut cut = byQuery.get(results.queryIds()[window]);
            WindowNote note = results.describe(window, 0);
            if (cut == null || note.end() <= cut.lastEnd) {
                kept.add(results, window);
            } else if (results.rowCounts()[window] == 0
                    && note.start() < cut.lastEnd
                    && rules.appliesToClose(Level6.A_LOSS_OUTLASTS_A_HANDOVER, cut.tickTime)) {
                // A loss that spans the handover keeps its first part.
                kept.add(
                        results.queryIds()[window],
                        results.windowEnds()[window],
                        new WindowNote(note.start(), cut.lastEnd, true, note.isWeak()),
                        0,
                        Bytes.EMPTY);
            }
        }
        return kept.build();
    }
}
