package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.ticks.Accounts;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Relief;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.wire.Codec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Keeps statements out of the log while disks have no room for them. Every node must write whatever is in a tick, or exit. */
final class StatementGate {
    /** Twice in Raft's log, once in a tick, and twice in a snapshot. */
    private static final int COPIES_WRITTEN = 5;

    /** By then a node has written a statement, measured its disk, and reported. */
    private static final long REPORTED_WITHIN_MS = 3000;

    /** With so much room on every disk, nothing is weighed. */
    private static final long AMPLE_BYTES = 8L << 30;

    /** What frees nothing may take one part in so many of the last room before the nodes report again. */
    private static final int TRICKLES_IN_ROOM = 500;

    private static final long LEAST_TRICKLE_BYTES = 8 << 10;

    private static final Codec<Submission> SUBMISSIONS = Codec.of(Submission.class);

    private record Admitted(long atMs, long bytes) {}

    private record Room(String address, long bytes) {}

    private final ClusterView view;
    private final Reports reports;
    private final Clock clock;
    private final Deque<Admitted> unreported = new ArrayDeque<>();
    private long unreportedBytes;

    StatementGate(ClusterView view, Reports reports, Clock clock) {
        this.view = view;
        this.reports = reports;
        this.clock = clock;
    }

    /** Gives the request, or else a short one that only has it refused. That goes through the log, since a copy may be there already. */
    Submission.Definitions admit(Submission.Definitions request) {
        Room room = roomToAdd();
        if (room.bytes() >= AMPLE_BYTES) {
            return request;
        }
        while (!unreported.isEmpty() && unreported.element().atMs() < clock.steadyMs() - REPORTED_WITHIN_MS) {
            unreportedBytes -= unreported.remove().bytes();
        }
        long[] encoded = {0};
        SUBMISSIONS.encode(request, piece -> encoded[0] += piece.length());
        long bytes = COPIES_WRITTEN * encoded[0];
        Relief relief = unreportedBytes + bytes <= room.bytes() ? null : Relief.of(request.statements(), view);
        if (relief == null || fitsAllTheSame(bytes, relief)) {
            unreported.add(new Admitted(clock.steadyMs(), bytes));
            unreportedBytes += bytes;
            return request;
        }
        String message = "the disk of " + room.address() + " is nearly full, so nothing was applied; "
                + (relief == Relief.ADDS ? "free some space, or DROP and PURGE" : "send fewer statements at a time");
        Definition refusal = new Definition.OfRefusal(new Outcome.Refused(ErrorCode.DISK_FULL, message));
        return new Submission.Definitions(request.caller(), List.of(refusal), request.number(), request.digest());
    }

    /** A few full disks refuse a statement only if it could be the end of them. */
    private Room roomToAdd() {
        List<Member> voters = view.voters().stream()
                .map(view::member)
                .filter(Objects::nonNull)
                .toList();
        Room ofMost = least(voters.stream(), (voters.size() - 1) / 2, Accounts.StatementRoom::usual);
        Room ofAll = least(everyNode(), 0, Accounts.StatementRoom::atAll);
        return ofMost.bytes() < ofAll.bytes() ? ofMost : ofAll;
    }

    private Stream<Member> everyNode() {
        return view.members().stream();
    }

    /** Of those that are up, after so many that have less. */
    private Room least(Stream<Member> members, int skipped, ToLongFunction<Accounts.StatementRoom> level) {
        return members.filter(Member::up)
                .map(reports::lastOf)
                .filter(Objects::nonNull)
                .map(report -> roomOf(report, level))
                .sorted((one, other) -> Long.compare(one.bytes(), other.bytes()))
                .skip(skipped)
                .findFirst()
                .orElse(new Room("", Long.MAX_VALUE));
    }

    private static Room roomOf(NodeReport report, ToLongFunction<Accounts.StatementRoom> level) {
        return new Room(
                report.address(), level.applyAsLong(report.health().accounts().diskRoom()));
    }

    /** Once the usual room is gone. An operator must still be able to handle an alarm, or to repeat a drop whose reply was lost. */
    private boolean fitsAllTheSame(long bytes, Relief relief) {
        long lastBytes =
                least(everyNode(), 0, Accounts.StatementRoom::toFreeRoom).bytes();
        return switch (relief) {
            case FREES -> bytes <= DiskAccount.FEW_BYTES || unreportedBytes + bytes <= lastBytes;
            case NONE -> unreportedBytes + bytes <= Math.max(LEAST_TRICKLE_BYTES, lastBytes / TRICKLES_IN_ROOM);
            case ADDS -> false;
        };
    }
}
