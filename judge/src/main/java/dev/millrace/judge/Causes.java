package dev.millrace.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/** The times at which a stream may have been delayed. It errs towards more, since a mark outside them is called needless. */
final class Causes {
    /** Nobody can tell just when a stall began or ended. */
    private static final long EDGE_MS = 3000;

    private static final long STEP_MS = 1000;

    private final List<Span> spans = new ArrayList<>();

    Causes(Traffic traffic, Service service) {
        List<Span> stalls = new ArrayList<>();
        for (Request request : traffic.requests) {
            if (request.settledAt() - request.madeAt() > traffic.ordinaryMs / 3) {
                stalls.add(new Span(request.madeAt(), request.settledAt()));
            }
            request.tries().stream()
                    .filter(attempt -> !attempt.wasAcknowledged())
                    .forEach(attempt -> stalls.add(new Span(attempt.sentAt(), attempt.endedAt())));
        }
        for (Fault fault : traffic.faults) {
            if (fault.reach() != Fault.Reach.NODE) {
                stalls.add(fault.span());
                continue;
            }
            LongStream.iterate(fault.from(), time -> time < fault.to(), time -> time + STEP_MS)
                    .filter(time -> fault.nodes().stream().anyMatch(node -> service.mayServe(node, time)))
                    .forEach(time -> stalls.add(new Span(time, Math.min(time + STEP_MS, fault.to()))));
        }
        // What a stall held up may take as long again to land.
        for (Span stall : joined(stalls)) {
            spans.add(new Span(stall.from() - EDGE_MS, stall.to() + stall.length() + EDGE_MS));
        }
    }

    boolean explain(Span doubted) {
        return spans.stream().anyMatch(doubted::overlaps);
    }

    private static List<Span> joined(List<Span> stalls) {
        stalls.sort(Comparator.comparingLong(Span::from));
        List<Span> joined = new ArrayList<>();
        for (Span stall : stalls) {
            int last = joined.size() - 1;
            if (last >= 0 && stall.from() <= joined.get(last).to() + EDGE_MS) {
                Span earlier = joined.get(last);
                joined.set(last, new Span(earlier.from(), Math.max(earlier.to(), stall.to())));
            } else {
                joined.add(stall);
            }
        }
        return joined;
    }
}
