package dev.millrace.cluster.backup;

import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.consensus.Reservation;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Answers {@link RestoreRequest}s, for as long as this node is in no cluster. */
public final class RestoreService {
    private static final Pattern RESTORED_PATH = Pattern.compile(
            "(checkpoints|tables|results/\\w[\\w-]{0,63})/\\w[\\w.-]{0,63}|" + RestoreRequest.STATE_PATH);

    private final Environment environment;
    private final Consensus consensus;
    private final Log log;
    private final List<String> nodes;
    private final WorkQueue io;

    public RestoreService(Environment environment, Consensus consensus, Log log, List<String> join) {
        this.environment = environment;
        this.consensus = consensus;
        this.log = log;
        nodes = join.isEmpty()
                ? List.of(environment.address())
                : join.stream().distinct().toList();
        io = environment.newIoQueue();
    }

    /** Safe from any thread. The reply fails only with a {@link MillraceException}. */
    public CompletableFuture<Bytes> answer(Bytes request) {
        return Dialect.serve(
                RestoreRequest.Addressed.class,
                request,
                environment.loop(),
                (addressed, reply) -> serve(addressed.reservation(), addressed.request(), refusal -> {
                    if (refusal == null) {
                        reply.complete(Dialect.reply(
                                new RestoreRequest.EmptyNode(environment.address(), nodes, consensus.reservation())));
                    } else {
                        reply.completeExceptionally(refusal);
                    }
                }));
    }

    private void serve(Reservation theirs, RestoreRequest request, Consumer<@Nullable MillraceException> then) {
        Reservation own = consensus.reservation();
        if (consensus.knowsOfACluster()) {
            boolean isRepeat = request instanceof RestoreRequest.Found
                    && consensus.clusterId().equals(OptionalLong.of(theirs.clusterId()));
            then.accept(
                    isRepeat
                            ? unlessVoting()
                            : refusal(
                                    ErrorCode.CLUSTER_EXISTS,
                                    "already belongs to a cluster, so nothing was done. A restore needs nodes with empty folders, which on loopback were started with --await-init"));
        } else if (request instanceof RestoreRequest.Describe) {
            then.accept(null);
        } else if (own != null && !own.equals(theirs)) {
            then.accept(refusal(
                    ErrorCode.BAD_REQUEST, "has part of another restore; start the nodes again with empty folders"));
        } else if (request instanceof RestoreRequest.Reserve) {
            consensus.reserve(theirs, () -> then.accept(null));
        } else if (own == null) {
            then.accept(
                    refusal(ErrorCode.BAD_REQUEST, "has lost its folder during the restore; run the restore again"));
        } else if (request instanceof RestoreRequest.PutFile put) {
            io.<@Nullable MillraceException>submit(() -> write(put), then);
        } else if (request instanceof RestoreRequest.PutTicks put) {
            log.restoreTicks(put.ticks(), () -> then.accept(log.isDiskFull() ? diskFull() : null));
        } else if (request instanceof RestoreRequest.PutBatches put) {
            log.restoreBatches(put.batches(), stored -> then.accept(stored ? null : diskFull()));
        } else if (request instanceof RestoreRequest.Found found) {
            io.submit(this::readState, state -> found(state, found, then));
        }
    }

    private void found(Bytes state, RestoreRequest.Found request, Consumer<@Nullable MillraceException> then) {
        if (consensus.knowsOfACluster()) {
            then.accept(unlessVoting());
        } else if (state.length() == 0 || state.checksum() != request.stateChecksum()) {
            then.accept(refusal(ErrorCode.BAD_REQUEST, "lacks some of " + Unit.SEQUENCER + "; run the restore again"));
        } else {
            consensus.foundFrom(
                    state,
                    () -> io.run(() -> environment.disk().delete(RestoreRequest.STATE_PATH), () -> then.accept(null)));
        }
    }

    /** It votes only once the founding is durable. */
    private @Nullable MillraceException unlessVoting() {
        return consensus.isVoting() ? null : refusal(ErrorCode.UNAVAILABLE, "is still founding the cluster");
    }

    /** What is there already stays if it is right, since a request that was given up on may arrive after later ones. */
    private @Nullable MillraceException write(RestoreRequest.PutFile put) {
        if (!RESTORED_PATH.matcher(put.path()).matches()) {
            return refusal(ErrorCode.BAD_REQUEST, "keeps no file of that name");
        }
        environment.diskAccount().measureFree();
        if (!environment.diskAccount().hasRoom(DiskUse.RECORDS, put.bytes().length())) {
            return diskFull();
        }
        try (Disk.File file = environment.disk().open(put.path())) {
            if (put.position() < 0 || put.position() > file.size()) {
                return refusal(ErrorCode.BAD_REQUEST, "lacks the start of " + put.path() + "; run the restore again");
            }
            if (!Bytes.of(file.read(put.position(), put.bytes().length())).equals(put.bytes())) {
                file.truncate(put.position());
                file.append(put.bytes());
            }
            file.sync();
        }
        return null;
    }

    private Bytes readState() {
        try (Disk.File file = environment.disk().open(RestoreRequest.STATE_PATH)) {
            return Bytes.of(file.read(0, Math.toIntExact(file.size())));
        }
    }

    private MillraceException diskFull() {
        return refusal(ErrorCode.LIMIT_EXCEEDED, "has too little room on its disk for its part of the archive");
    }

    private MillraceException refusal(ErrorCode code, String why) {
        return new MillraceException(code, environment.address() + " " + why);
    }
}
