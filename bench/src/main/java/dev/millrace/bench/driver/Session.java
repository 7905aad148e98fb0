package dev.millrace.bench.driver;

import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Workload;
import dev.millrace.client.MillraceClient;
import dev.millrace.records.MillraceException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What the parts of the driver share in one run. Safe for any number of threads. */
public final class Session {
    final MillraceClient client;
    final Workload workload;
    final Subject subject;
    final Ledger ledger;
    final Share share;

    /** Names carry this, so that runs against one cluster do not meet. */
    private final String tag;

    private final AtomicReference<@Nullable String> failure = new AtomicReference<>();

    public Session(MillraceClient client, Workload workload, Subject subject, Ledger ledger, Share share) {
        this.share = share;
        tag = Long.toString(share.startsAt(), Character.MAX_RADIX);
        this.client = client;
        this.workload = workload;
        this.subject = subject;
        this.ledger = ledger;
    }

    public String stream() {
        return "readings_" + tag;
    }

    String nameOf(Query query) {
        return "q" + query.id() + "_" + tag;
    }

    /** Ends the run early. Only the first reason is kept, since the others tend to follow from it. */
    public void fail(String reason) {
        failure.compareAndSet(null, reason);
    }

    /** Fails the run if some work does. */
    @SuppressWarnings("FutureReturnValueIgnored") // The failure is handled here.
    public void watch(String what, CompletableFuture<?> work) {
        work.whenComplete((result, error) -> {
            if (error != null) {
                Throwable cause = Objects.requireNonNullElse(error.getCause(), error);
                fail(what + " failed: " + (cause instanceof MillraceException ? cause.getMessage() : cause));
            }
        });
    }

    public Optional<String> failure() {
        return Optional.ofNullable(failure.get());
    }
}
