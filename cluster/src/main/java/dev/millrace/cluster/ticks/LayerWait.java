package dev.millrace.cluster.ticks;

import dev.millrace.cluster.view.Arrears;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.function.Consumer;

/**
 * A reader of results hears of a closed window some ticks after the query under it. What must reflect every earlier
 * acknowledgment waits for that here.
 */
public final class LayerWait {
    private static final long PATIENCE_MS = Arrears.FORGIVEN_MS + 1_000;

    private final Ticks ticks;
    private final Arrears arrears;
    private final long untilTime;
    private List<QueryInfo> behind;

    /** It waits for what had closed as of the view, which should be fresh. */
    public LayerWait(Ticks ticks, List<QueryInfo> queries) {
        this.ticks = ticks;
        arrears = new Arrears(ticks.view(), ticks.view().time());
        untilTime = ticks.view().time() + PATIENCE_MS;
        behind = queries;
    }

    public void orFail(Runnable then, Consumer<MillraceException> otherwise) {
        orElse(
                then,
                () -> otherwise.accept(new MillraceException(
                        ErrorCode.UNAVAILABLE,
                        "the results that " + behind.get(0).name().written() + " reads are not getting through")),
                otherwise);
    }

    public void orElse(Runnable then, Runnable tooLong, Consumer<MillraceException> noTick) {
        behind = behind.stream().filter(query -> arrears.areOwedTo(query.id())).toList();
        if (behind.isEmpty()) {
            then.run();
        } else if (ticks.view().time() > untilTime) {
            tooLong.run();
        } else {
            ticks.afterFreshTick(() -> orElse(then, tooLong, noTick), noTick);
        }
    }
}
