package dev.millrace.cluster.placement;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.QueryStop;

/** What the controller asks of the sequencer. An order that has become stale by its tick has no effect. */
public interface Orders {
    void make(Change change);

    void split(Submission.Outgrown request);

    /** Registers an understudy in the query's founding shard. */
    void rejoin(long queryId);

    /** Drops such an understudy. Only from the eighth edition. */
    void withdrawMove(long understudyId);

    /** Records a stop that the query's shard has come to, as every replica does. */
    void stop(QueryStop stop);

    /** Stops the query after the last window that anyone may have been given. */
    void giveUp(long queryId, String message);
}
