package dev.millrace.bench.workload;

import java.util.List;

/** Every meter's sum, over the whole grid. */
public record GridQuery(int id, String label, int slideMs, int sizeMs) implements Query {
    @Override
    public int region() {
        return Grid.WHOLE;
    }

    @Override
    public boolean isJudgedApart() {
        return true;
    }

    @Override
    public List<String> columns() {
        return List.of("meter_id", "total");
    }

    @Override
    public String definition(String stream) {
        return "AS SELECT meter_id, SUM(kw) AS total FROM " + Query.windows(stream, "accepted_at", slideMs, sizeMs)
                + " GROUP BY window_end, meter_id";
    }
}
