package dev.millrace.cli.run;

import dev.millrace.cluster.view.LateSource;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.Notice;
import dev.millrace.records.Notice.Cause;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells what each query lacks, itself or through those under it, as far as a cluster's notices would reach. */
final class MissingRows {
    /** @param leftOut how many late rows, by the id of the query that left them out */
    private record Lack(Map<Cause, Notice> notices, Map<Long, Long> leftOut) {}

    private final Map<Long, Lack> byQuery = new HashMap<>();

    /** Each query comes after its inputs. */
    void add(RegisteredQuery query, @Nullable LateRows late, @Nullable DerivedRun read) {
        Lack lack = new Lack(new EnumMap<>(Cause.class), new HashMap<>());
        byQuery.put(query.id(), lack);
        boolean isOnward = query.doubt().isOnward();
        if (late != null) {
            lack.leftOut.put(query.id(), late.count());
            lack.notices.put(Cause.LATE, new Notice(Cause.LATE, late.from(), late.to(), 0, 0, isOnward));
        }
        if (read != null && read.marked != null && query.doubt().hidesResults()) {
            lack.notices.put(Cause.LOST, new Notice(Cause.LOST, read.marked.from(), read.marked.to(), 0, 0, isOnward));
        }
        for (RegisteredQuery input : read == null ? List.<RegisteredQuery>of() : read.inputs) {
            lack.leftOut.putAll(of(input.id()).leftOut);
            of(input.id()).notices.forEach((cause, below) -> {
                LateRows stamps = LateSource.inResultsOf(input.wholePlan(), new LateRows(0, below.from(), below.to()));
                lack.notices.merge(
                        cause,
                        new Notice(cause, stamps.from(), stamps.to(), 0, 0, isOnward || below.onward()),
                        Notice::joinedWith);
            });
        }
    }

    void tell(long queryId, Consumer<String> notes) {
        long count =
                of(queryId).leftOut.values().stream().mapToLong(Long::longValue).sum();
        of(queryId)
                .notices
                .forEach((cause, notice) -> notes.accept((cause == Cause.LATE
                                ? String.format(Locale.ROOT, "late rows left out: %,d, stamped", count)
                                : "sessions or matches may be missing that began in windows with a gap,")
                        + " from " + Instant.ofEpochMilli(notice.from()) + " to "
                        + Instant.ofEpochMilli(notice.to() - 1)
                        + notice.beyondSpan()));
    }

    private Lack of(long queryId) {
        return Objects.requireNonNull(byQuery.get(queryId));
    }
}
