package dev.millrace.cluster.sequencer.commands;

import dev.millrace.cluster.view.Chain;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader concludes from reports, which the other voters never see. Stored by position. */
public sealed interface Decision
        permits Decision.Admit,
                Decision.Presence,
                Decision.GiveUpOn,
                Decision.ShardsSaved,
                Decision.TicksArchived,
                Decision.Make,
                Decision.MoveQuery,
                Decision.SplitOff,
                Decision.CallUp,
                Decision.ChangeRules,
                Decision.OutOfStep,
                Decision.AllHeldUp,
                Decision.StopQuery,
                Decision.Split,
                Decision.Rejoin,
                Decision.BeginEdition,
                Decision.GiveUpQuery,
                Decision.Room,
                Decision.Confirm,
                Decision.TrimProducers,
                Decision.Doubt,
                Decision.ClocksSeemFast,
                Decision.Vetted,
                Decision.WithdrawMove,
                Decision.CutHold,
                Decision.StreamsHeldUp,
                Decision.KeepingUp,
                Decision.GiveUpSources,
                Decision.RowsAllowed,
                Decision.Landing,
                Decision.Learning,
                Decision.ClocksAhead {
    /** Only release 0.1.0 admitted a {@code reservist}. */
    record Admit(String address, String rack, long startId, boolean reservist) implements Decision {}

    record Presence(int memberId, boolean up) implements Decision {}

    record GiveUpOn(int memberId) implements Decision {}

    /** Every shard is safely stored through this time. */
    record ShardsSaved(long time) implements Decision {}

    /** A majority of the voters have synced their histories through this tick. */
    record TicksArchived(long index) implements Decision {}

    /** A change that holds whatever was applied since it was decided. */
    record Make(Change change) implements Decision {}

    /** Only in logs of release 0.1.0. Begins to move a query to the heavy twin of its lane, or back from there. */
    record MoveQuery(long queryId) implements Decision {}

    /** Only in logs of release 0.1.0. Begins to move a query to another partition of its lane. */
    record SplitOff(long queryId, int partition) implements Decision {}

    /** Put a reserve to work. Only logs of release 0.1.0 have it. */
    record CallUp(int memberId) implements Decision {}

    /** Only in logs of release 0.2.0. Makes {@link Change.RulesChanged}, unless an earlier tick did. */
    record ChangeRules() implements Decision {}

    /** Makes {@link Change.EditionBegun}, unless an earlier tick did. */
    record BeginEdition(Edition edition) implements Decision {}

    /**
     * The tick's time is out of step with the clocks. A new leader may not know the tick before, so the voters work out the span.
     *
     * @param ranMs the steady time since the tick before
     */
    record OutOfStep(long ranMs, Kind kind) implements Decision {
        public enum Kind {
            /** A leader's first tick is later than it can account for, as after a shutdown. */
            RESUMED,
            /** The time jumps or runs slow. */
            BENT,
            /** It keeps pace, but is ahead of what the clocks show. */
            AHEAD,
            /** The leader started after the tick before, so it cannot tell whether the clocks stepped meanwhile. */
            UNTIMED
        }

        public boolean distortsStamps() {
            return kind == Kind.BENT || kind == Kind.AHEAD;
        }
    }

    /** Rows of any stream may be waiting for a tick or a node that is this overdue, and perhaps for longer than a hold may last. */
    record AllHeldUp(long overdueMs, boolean pastBound) implements Decision {}

    /** From the ninth edition. Rows of these streams may be waiting for a node that serves them. */
    record StreamsHeldUp(int[] streamIds, Severity severity) implements Decision {
        /** Each includes those before it. */
        public enum Severity {
            /** Watermarks wait. */
            OVERDUE,
            /** Windows on {@code accepted_at} are marked. */
            STALLED,
            /** Watermarks can wait no longer, so windows on measured time are marked. */
            PAST_BOUND
        }
    }

    /** From the ninth edition. The producers that these streams' holds are for are getting through, so this tick lets their watermarks run. */
    record KeepingUp(int[] streamIds) implements Decision {}

    /** Only in logs of release 0.6.0. Makes a {@link Change.DelaysLanded}. */
    record Landing(int streamId, long since, List<Gap> spans) implements Decision {}

    /** A stall may have begun this long before the tick, so the windows since are to stay open. */
    record Doubt(long ms) implements Decision {}

    /** From level 10. The voters' clocks are this far ahead of the tick, by a step that is not believed yet. Stamps may have made it too. */
    record ClocksAhead(long ms) implements Decision {
        /** It is 0 if there is none among these. */
        public static long in(List<Decision> decisions) {
            for (Decision decision : decisions) {
                if (decision instanceof ClocksAhead ahead) {
                    return ahead.ms;
                }
            }
            return 0;
        }
    }

    /** The cluster's time makes this stream's rows late: it has jumped ahead of them, or doubts a step that they have made. */
    record ClocksSeemFast(int streamId) implements Decision {}

    /** From the eighth edition. The windows that this stream's hold keeps open are about to outgrow their room. */
    record CutHold(int streamId) implements Decision {}

    /** From the ninth edition. The same for the windows that wait for the sources which have stated no more than this. */
    record GiveUpSources(int streamId, long through) implements Decision {}

    /** From the ninth edition. This tick takes no batch of the stream that would begin at this offset or later. */
    record RowsAllowed(int streamId, long beforeOffset) implements Decision {}

    /** Stops a query where its shard did, or just after this tick if that is earlier. */
    record StopQuery(QueryStop stop) implements Decision {}

    /** Stops a query after the last window that anyone may have been given. */
    record GiveUpQuery(long queryId, String message) implements Decision {}

    /**
     * What the leader's heap has for definitions and for long replies, by which this tick's statements are judged. Without it, as in the
     * logs of earlier releases, there is no limit.
     */
    record Room(long catalogBytes, long repliesBytes) implements Decision {}

    /**
     * From the ninth edition. This tick paces a long request by it.
     *
     * @param nanosEach the CPU time that a graph takes to learn of a query
     * @param sparePercent from 100 while the leader's cores have room, down to 0 as they fill
     */
    record Learning(long nanosEach, int sparePercent) implements Decision {}

    /** The remembered numbers have outgrown what the leader's heap has for them, and are cut down to this. */
    record TrimProducers(long bytes) implements Decision {}

    record Split(Submission.Outgrown request) implements Decision {}

    /** Begins to move a query from its forks to the founding shard in which it would be created. */
    record Rejoin(long queryId) implements Decision {}

    /** The leader's {@link Chain} at the last tick that it had applied. It changes nothing, but a voter that differs stops. */
    record Confirm(long tickIndex, long checksum) implements Decision {}

    /**
     * The verdict of the leader's {@link dev.millrace.cluster.sequencer.statements.Vetting} on the long request in this envelope.
     *
     * @param plan a {@link dev.millrace.cluster.sequencer.statements.MixedList#plan}, or empty for instalments in the request's own order, or null if it must take one tick
     */
    record Vetted(int incarnation, long number, Outcome.@Nullable Refused refusal, long @Nullable [] plan)
            implements Decision {}

    /** Ends a {@link Rejoin} that is under way. The query goes on in its forks. */
    record WithdrawMove(long understudyId) implements Decision {}
}
