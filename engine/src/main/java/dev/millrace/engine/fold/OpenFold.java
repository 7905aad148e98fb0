package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.MegaGraph;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** A partial that is being built: a table for each template that has had a match. */
final class OpenFold implements MegaGraph.Fold {
    private final Lane lane;
    private final long epochEnd;

    /** By partition, and shared by the lane's folds. Starting at about this size saves growing a partial. */
    private final int[] lastSizes;

    private final FoldWorkspace work;
    private final Map<Template, FoldTable> tables = new LinkedHashMap<>();
    private long acceptedAt;
    private boolean finished;

    OpenFold(Lane lane, long epochEnd, int[] lastSizes, FoldWorkspace work) {
        this.lane = lane;
        this.epochEnd = epochEnd;
        this.lastSizes = lastSizes;
        this.work = work;
        acceptedAt = epochEnd - 1;
    }

    Lane lane() {
        return lane;
    }

    /**
     * Gets ready for rows accepted at this time. A fold that had a query start or end between the last batch's time and
     * this one goes on in a new entry.
     */
    void moveTo(long time, NavigableMap<Long, List<SharedFold>> changes) {
        Invariants.check(!finished && lane.epochEnd(time) == epochEnd, "a batch goes to an open fold of its epoch");
        if (time != acceptedAt && !tables.isEmpty()) {
            changes.subMap(Math.min(time, acceptedAt), false, Math.max(time, acceptedAt), true)
                    .values()
                    .forEach(folds -> folds.forEach(this::closeEntry));
        }
        acceptedAt = time;
    }

    FoldTable tableOf(Template template) {
        return tables.computeIfAbsent(template, Template::takeTable);
    }

    @Override
    public List<Bytes> finish() {
        Invariants.check(!finished, "a fold is finished once");
        finished = true;
        ByteWriter[] partials = new ByteWriter[lastSizes.length];
        Arrays.setAll(
                partials,
                partition -> new ByteWriter(tables.isEmpty() ? 0 : lastSizes[partition] + lastSizes[partition] / 8));
        tables.forEach((template, table) -> {
            table.drainTo(partials, work);
            template.giveBack(table);
        });
        tables.clear();
        Arrays.setAll(lastSizes, partition -> partials[partition].size());
        return Arrays.stream(partials).map(ByteWriter::view).toList();
    }

    private void closeEntry(SharedFold fold) {
        FoldTable table = tables.get(fold.template);
        if (table != null) {
            table.closeEntry(fold.slot);
        }
    }
}
