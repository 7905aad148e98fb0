package dev.millrace.kafka;

import dev.millrace.records.SentThrough;
import dev.millrace.records.Watermark;
import java.util.List;

/** Works out how far a topic has been sent to a stream, so that the stream's watermark waits for the rest. */
sealed interface Progress extends Merge.Horizon permits ClockProgress, DataProgress {
    /** It is of no use once messages that were passed have failed to be written. */
    static Progress of(Watermark rule, List<PartitionFeed> feeds) {
        return rule.followsData() ? new DataProgress(feeds) : new ClockProgress(feeds, rule.delayMs());
    }

    /** How often it should be given the partitions' ends. */
    long lookEveryNanos();

    /**
     * Takes one look at the topic.
     *
     * @param ends they count open transactions too
     * @param clusterTimeMs not later than the cluster's time when they were asked for
     */
    void onEnds(Ends ends, long clusterTimeMs);

    /** Call it between each fetch and the passing of its messages. */
    void onFetched(long watermark, long nowNanos);

    /** What is true once the messages that have been passed are written. */
    SentThrough through();
}
