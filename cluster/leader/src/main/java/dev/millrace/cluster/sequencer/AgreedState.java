package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.history.AuditLog;
import dev.millrace.cluster.sequencer.watermarks.SourceWait;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.sql.Inquiry;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the leader may know of the voters' state. Only the log changes that state, so none of these may, not even by the order of a map or
 * by an entry that is made on demand. The simulator compares every voter's state with a replay of the log.
 */
public interface AgreedState {
    ClusterView view();

    ProducerProgress producerProgress();

    AuditLog.Page auditFrom(long from);

    String textOf(Inquiry.Subject subject);

    /** What only voters keep of definitions and their replies. */
    long ownBytes();

    /** See {@link dev.millrace.cluster.sequencer.watermarks.Watermarks#reachOfData}. */
    long reachOfData(int streamId);

    @Nullable
    SourceWait sourceWaitOf(int streamId);

    List<String> awaitedSources();

    long pointBytes();

    long producerBytes();

    /** Whether a long request is being checked or applied. */
    boolean hasLongRequest();

    /** Whether it must wait for a long request. */
    boolean holdsUp(Submission submission);

    /** For the leader, once a tick. Checks more of the long request that awaits it, and gives the verdict once there is one. */
    Optional<Decision> vet(LongSupplier catalogBytes);

    /** Whether ticks may have been lost since the last. Whoever proposes the next must say so. */
    boolean hasLostEnd();

    boolean isPast(String producerId, long sequence);

    boolean isNew(Envelope envelope);

    @Nullable
    Tick unarchived(long index);
}
