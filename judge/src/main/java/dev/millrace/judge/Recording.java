package dev.millrace.judge;

import java.util.List;

/**
 * The history of one run. Times are epoch milliseconds.
 *
 * @param ordinaryMs a request that takes no longer than this has met no stall
 */
public record Recording(
        long ordinaryMs, List<StreamRule> streams, List<Request> requests, List<Fault> faults, List<Feed> feeds) {}
