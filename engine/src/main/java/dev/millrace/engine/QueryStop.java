package dev.millrace.engine;

/** A query outgrew a limit or its room. It gave every window that ends before {@code at}, and gives no other. */
public record QueryStop(long queryId, long at, String message) {
    /** A query can be stopped twice, by its shard and by the log. The stop that withholds more holds. */
    public QueryStop orEarlier(QueryStop other) {
        return other.at < at ? other : this;
    }
}
