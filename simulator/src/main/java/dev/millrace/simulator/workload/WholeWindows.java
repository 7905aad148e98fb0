package dev.millrace.simulator.workload;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Puts the pieces of large windows together, as a client does. A window that is cut off is never passed on. */
public final class WholeWindows implements Subscriber {
    private final Subscriber subscriber;
    private ResultLine.@Nullable Window head;
    private ByteWriter rows = new ByteWriter();

    public WholeWindows(Subscriber subscriber) {
        this.subscriber = subscriber;
    }

    public boolean isInsideWindow() {
        return head != null;
    }

    @Override
    public boolean holdsLinesUp() {
        return subscriber.holdsLinesUp();
    }

    @Override
    public void deliver(List<ResultLine> lines, Runnable sent) {
        List<ResultLine> whole = new ArrayList<>();
        for (ResultLine line : lines) {
            if (line instanceof ResultLine.MoreRows more) {
                ResultLine.Window begun = Objects.requireNonNull(head, "rows follow their window");
                if (rows.putRaw(more.rows()).size() == begun.rows().length() + begun.moreBytes()) {
                    whole.add(new ResultLine.Window(
                            begun.query(), begun.start(), begun.end(), begun.gap(), begun.rowCount(), rows.view()));
                    head = null;
                }
                continue;
            }
            Invariants.check(head == null || line instanceof ResultLine.Failed, "nothing comes inside a window");
            if (line instanceof ResultLine.Window window && window.moreBytes() > 0) {
                head = window;
                rows = new ByteWriter().putRaw(window.rows());
            } else {
                whole.add(line);
            }
        }
        subscriber.deliver(whole, sent);
    }
}
