package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.DayNumbers;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Knows which streams count their time from 0, and so may be sent the {@link DayNumbers} that are in doubt. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure goes to the request.
final class ZeroBasedStreams {
    private final Ticks ticks;
    private final PageReader pages;
    private final IntSet known = new IntOpenHashSet();

    ZeroBasedStreams(Ticks ticks, PageReader pages) {
        this.ticks = ticks;
        this.pages = pages;
    }

    /**
     * For a request that has a time in 1970. If this node has seen no other, the stream's last records decide.
     *
     * @param doubt null if the request itself shows that the time is meant
     */
    void check(StreamInfo stream, @Nullable MillraceException doubt, Runnable take, Consumer<MillraceException> fail) {
        if (doubt == null || known.contains(stream.id())) {
            if (known.size() > Limits.STREAMS) {
                known.clear();
            }
            known.add(stream.id());
            take.run();
            return;
        }
        CompletableFuture<LogPage> last = new CompletableFuture<>();
        last.whenComplete((page, failure) -> {
            if (failure instanceof MillraceException refusal && refusal.code().retryable()) {
                fail.accept(refusal);
            } else if (failure == null
                    && page.batches().stream()
                            .anyMatch(batch -> DayNumbers.countFromZero(batch.schema(), batch.rows()))) {
                check(stream, null, take, fail);
            } else {
                fail.accept(doubt);
            }
        });
        ticks.afterFreshTick(
                () -> pages.read(stream, Math.max(0, ticks.view().nextOffset(stream.id()) - 1), last), fail);
    }
}
