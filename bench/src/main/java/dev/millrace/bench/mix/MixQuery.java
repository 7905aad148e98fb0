package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Query;
import java.util.List;

/** One query of a mix. */
final class MixQuery implements Query {
    final Cond filter;
    final Output output;

    /** The only sites whose records can pass the filter. {@link NaivePass} tests that. */
    final int[] sites;

    private final int id;
    private final int region;
    private final Mix.Shape shape;
    private final Layout layout;
    private final List<String> columns;

    MixQuery(int id, Mix.Shape shape, Layout layout, Place at) {
        this.id = id;
        this.shape = shape;
        this.layout = layout;
        region = at.region();
        filter = shape.use().filter().narrow(shape.address().pick().apply(at), at);
        output = shape.use().output().apply(at);
        sites = at.sites();
        columns = output.columns();
    }

    @Override
    public int id() {
        return id;
    }

    @Override
    public int region() {
        return region;
    }

    @Override
    public String label() {
        return shape.label();
    }

    @Override
    public boolean isJudgedApart() {
        return shape.percent() == 0;
    }

    @Override
    public List<String> columns() {
        return columns;
    }

    @Override
    public int slideMs() {
        Frame frame = output.frame();
        return frame == null ? INSTANT_MS : frame.slideMs();
    }

    @Override
    public int waitMs() {
        Frame frame = output.frame();
        return frame != null && frame.stamp() != null ? Layout.WATERMARK_DELAY_MS : 0;
    }

    @Override
    public String noun() {
        return output instanceof Output.Alarm || output instanceof Output.WindowAlarm ? "ALARM" : "QUERY";
    }

    @Override
    public String definition(String stream) {
        return output.definition(stream, shape.address().joins() ? layout.join(stream) : "", " WHERE " + filter.sql());
    }

    @Override
    public String toString() {
        return definition("s");
    }
}
