package dev.millrace.cluster.definitions;

import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compiling, explaining and reading change nothing that others rely on. So a bug in them fails its request, and the node goes on. */
public final class Contained {
    private static final Logger LOG = LoggerFactory.getLogger(Contained.class);

    private Contained() {}

    /** Runs the step on the queue, and then one of the others on the loop. */
    static <T> void run(WorkQueue work, Supplier<T> step, Consumer<T> then, Consumer<MillraceException> otherwise) {
        work.<Runnable>submit(
                () -> {
                    try {
                        T value = step.get();
                        return () -> then.accept(value);
                    } catch (RuntimeException | StackOverflowError thrown) {
                        MillraceException failure = failureOf(thrown);
                        return () -> otherwise.accept(failure);
                    }
                },
                Runnable::run);
    }

    /** What to tell the client of anything that such a step threw. A bug is logged. */
    public static MillraceException failureOf(Throwable thrown) {
        if (thrown instanceof MillraceException refusal) {
            return refusal;
        }
        LOG.error("A statement failed because of a bug", thrown);
        return new MillraceException(
                ErrorCode.INTERNAL,
                "a bug kept this node from answering, and nothing was applied; its log has the details of the "
                        + thrown.getClass().getSimpleName());
    }
}
