package dev.millrace.cluster.backup;

import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.consensus.ReplicatedState;
import dev.millrace.cluster.control.CutHolds;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.results.LostResults;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.sequencer.ArchivedState;
import dev.millrace.cluster.sequencer.Sequencer;
import dev.millrace.cluster.shards.ShardHost;
import dev.millrace.cluster.storage.CommittedFile;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Answers {@link BackupRequest}s. All that it keeps for a backup lapses once that stops asking. */
public final class BackupService {
    private static final long LEASE_MS = 30_000;
    private static final int MOST_OFFERS = 8;
    private static final int MOST_REQUESTS = 8;

    private record Lease(long offerId, OfferedFiles files, Loop.Timer expiry) {}

    private final Environment environment;
    private final Messenger messenger;
    private final TickLink ticks;
    private final Consensus consensus;
    private final Sequencer sequencer;
    private final Log log;
    private final TableHost tables;
    private final ShardHost shards;
    private final ClusterView view;
    private final WorkQueue io;
    private final MemoryAccount.Share memory;
    /** By the backup's id, the one that was used longest ago first. */
    private final Map<Long, Lease> offers = new LinkedHashMap<>();

    /** The first is under way. */
    private final Deque<Runnable> gatherings = new ArrayDeque<>();

    private @Nullable CommandTail tail;
    private Loop.Timer tailExpiry = () -> {};
    private int requests;

    public BackupService(
            Environment environment,
            Messenger messenger,
            TickLink ticks,
            Consensus consensus,
            Sequencer sequencer,
            Log log,
            TableHost tables,
            ShardHost shards) {
        this.environment = environment;
        this.messenger = messenger;
        this.ticks = ticks;
        this.consensus = consensus;
        this.sequencer = sequencer;
        this.log = log;
        this.tables = tables;
        this.shards = shards;
        view = ticks.view();
        io = environment.newBackgroundIoQueue();
        memory = environment.memory().share(MemoryUse.LOG_READS);
    }

    /** Safe from any thread. The reply fails only with a {@link MillraceException}. */
    public CompletableFuture<Bytes> answer(Bytes request) {
        return Dialect.serve(BackupRequest.Addressed.class, request, environment.loop(), this::admit);
    }

    private void admit(BackupRequest.Addressed addressed, CompletableFuture<Bytes> reply) {
        OptionalLong clusterId = consensus.clusterId();
        if (ticks.self() == null || clusterId.isEmpty()) {
            refuse(reply, "has yet to join its cluster");
        } else if (addressed.clusterId() != 0 && addressed.clusterId() != clusterId.getAsLong()) {
            reply.completeExceptionally(
                    new MillraceException(
                            ErrorCode.BAD_REQUEST,
                            "the archive is of another cluster than " + environment.address()
                                    + ", and was left as it is. Each cluster, a restored one too, needs an archive of its own"));
        } else if (requests >= MOST_REQUESTS) {
            refuse(reply, "is serving too many backups");
        } else {
            requests++;
            memory.take(BatchGathering.PAGE_BYTES);
            environment.loop().whenDone(reply, (bytes, failure) -> {
                requests--;
                memory.giveBack(BatchGathering.PAGE_BYTES);
            });
            environment
                    .loop()
                    .contain(
                            () -> serve(addressed.backupId(), addressed.request(), reply),
                            reply::completeExceptionally);
        }
    }

    private void serve(long backupId, BackupRequest request, CompletableFuture<Bytes> reply) {
        if (request instanceof BackupRequest.TakeInventory inventory) {
            takeStock(backupId, inventory.stock(), stock -> send(Inventory.of(stock, view), reply), reply);
        } else if (request instanceof BackupRequest.TakeStock older) {
            Consumer<Stock> unlessUpgraded = stock -> {
                if (view.follows(Level8.BACKUPS_HIDE_SECRETS)) {
                    reply.completeExceptionally(Dialect.outdated());
                } else {
                    send(stock, reply);
                }
            };
            takeStock(backupId, older, unlessUpgraded, reply);
        } else if (request instanceof BackupRequest.ReadTicks read) {
            readTicks(read, reply);
        } else if (request instanceof BackupRequest.ReadBatches read) {
            readBatches(read.batches(), reply);
        } else if (request instanceof BackupRequest.ReadCommands read) {
            readCommands(read, reply);
        } else if (request instanceof BackupRequest.OpenUnit open) {
            open(backupId, open.unit(), (offer, lost) -> offer, reply);
        } else if (request instanceof BackupRequest.OpenShard open) {
            ShardId shard = open.unit().shard();
            open(
                    backupId,
                    open.unit(),
                    (offer, lost) -> new BackupRequest.ShardOffer(offer, lost.unexpired(shard, view)),
                    reply);
        } else if (request instanceof BackupRequest.OpenFile open) {
            useOffer(backupId, open.offerId(), files -> files.open(open.file(), open.had()), reply);
        } else if (request instanceof BackupRequest.ReadFile read) {
            useOffer(backupId, read.offerId(), files -> files.read(read.file(), read.position()), reply);
        }
    }

    private void takeStock(
            long backupId, BackupRequest.TakeStock request, Consumer<Stock> then, CompletableFuture<Bytes> reply) {
        messenger.sendAll(view.voters(), new CutHolds.HoldCut(backupId, request.holdAt(), request.progress()));
        ticks.answerAfterFreshTick(
                () -> then.accept(Stock.of(consensus.clusterId().orElseThrow(), view, ticks.leader())),
                reply::completeExceptionally);
    }

    private void readTicks(BackupRequest.ReadTicks request, CompletableFuture<Bytes> reply) {
        if (request.fromIndex() < view.cut().firstKeptTick() || request.fromIndex() > view.tickIndex()) {
            refuse(reply, "does not have tick " + request.fromIndex());
            return;
        }
        log.history().read(request.fromIndex(), page -> {
            List<Tick> wanted = page.stream()
                    .takeWhile(tick -> tick.index() <= request.throughIndex())
                    .toList();
            sendOrRefuse(
                    () -> wanted.isEmpty() ? null : new BackupRequest.TicksRead(wanted),
                    "cannot find tick " + request.fromIndex(),
                    reply);
        });
    }

    /** One page is gathered at a time, since any may turn out to have a batch of the greatest length. */
    private void readBatches(List<TickBatch> batches, CompletableFuture<Bytes> reply) {
        MemoryAccount.Share.Holding page = memory.newHolding();
        gatherings.add(
                () -> environment.loop().contain(() -> gather(batches, page, reply), reply::completeExceptionally));
        environment.loop().whenDone(reply, (bytes, failure) -> {
            page.resize(0);
            gatherings.remove();
            if (!gatherings.isEmpty()) {
                gatherings.element().run();
            }
        });
        if (gatherings.size() == 1) {
            gatherings.element().run();
        }
    }

    private void gather(List<TickBatch> batches, MemoryAccount.Share.Holding page, CompletableFuture<Bytes> reply) {
        new BatchGathering(
                        log.batches(),
                        batches.stream().takeWhile(this::isInView).toList(),
                        page,
                        fetched -> sendOrRefuse(
                                () -> fetched.isEmpty() ? null : new BackupRequest.BatchesRead(fetched),
                                "can reach no copy of some records; see 'millrace status'",
                                reply))
                .step();
    }

    private boolean isInView(TickBatch batch) {
        return batch.streamId() >= 0
                && batch.streamId() < view.catalog().nextStreamId()
                && batch.rowCount() >= 0
                && batch.holders().length > 0
                && Arrays.stream(batch.holders())
                        .allMatch(id -> id >= 0 && id < view.members().size());
    }

    private void readCommands(BackupRequest.ReadCommands request, CompletableFuture<Bytes> reply) {
        Runnable read = () -> {
            BackupRequest.CommandsRead commands =
                    tail == null ? null : keepCommands().read(request.after(), request.throughIndex());
            sendOrRefuse(
                    () -> commands,
                    "does not have the commands after tick " + request.after().index(),
                    reply);
        };
        if (tail != null && tail.end().index() <= request.after().index()) {
            ticks.answerAfterFreshTick(read, reply::completeExceptionally);
        } else {
            read.run();
        }
    }

    private CommandTail keepCommands() {
        CommandTail kept = tail != null ? tail : new CommandTail(memory, sequencer.head());
        tail = kept;
        sequencer.tellOfCommands(command -> kept.add(command, sequencer.head()));
        tailExpiry.cancel();
        tailExpiry = environment.loop().schedule(LEASE_MS, () -> {
            sequencer.tellOfCommands(command -> {});
            kept.restartAt(sequencer.head());
            tail = null;
        });
        return kept;
    }

    private void open(
            long backupId,
            Unit unit,
            BiFunction<BackupRequest.Offer, LostResults, Record> answer,
            CompletableFuture<Bytes> reply) {
        endLease(backupId);
        if (offers.size() >= MOST_OFFERS) {
            endLease(offers.keySet().iterator().next());
        }
        Lease lease = lease(backupId, environment.random().nextLong(), new OfferedFiles(environment.disk()));
        if (unit instanceof Unit.OfShard of) {
            offer(
                    lease,
                    unit,
                    () -> savedThrough(of.shard()),
                    through -> lease.files().addShard(of.shard(), through),
                    answer,
                    reply);
        } else if (unit instanceof Unit.OfTable of) {
            LongPredicate opening = through -> {
                TableHost.filesOf(environment.disk(), of.tableId()).forEach(lease.files()::add);
                return true;
            };
            offer(lease, unit, () -> tables.savedThrough(of.tableId()), opening, answer, reply);
        } else {
            offerState(lease, reply);
        }
    }

    private long savedThrough(ShardId shard) {
        return shards.progress().stream()
                .filter(progress -> progress.shard().equals(shard))
                .mapToLong(NodeReport.ShardProgress::savedThrough)
                .findAny()
                .orElse(0);
    }

    /** Saves only move on, so the files reach as far as they did just before. Unless they were deleted or damaged, which shows just after. */
    private void offer(
            Lease lease,
            Unit unit,
            LongSupplier savedThrough,
            LongPredicate opening,
            BiFunction<BackupRequest.Offer, LostResults, Record> answer,
            CompletableFuture<Bytes> reply) {
        long before = savedThrough.getAsLong();
        long lossesKnownAt = Stock.lossesKnownAt(unit, view);
        io.<@Nullable List<CommittedFile>>submit(
                () -> unlessItFails(
                        () -> before > 0 && opening.test(before) ? lease.files().files() : null, reply),
                files -> {
                    long through = Math.min(before, savedThrough.getAsLong());
                    if (files == null) {
                        refuse(reply, "has no saved copy of " + unit);
                    } else {
                        send(
                                answer.apply(
                                        new BackupRequest.Offer(
                                                lease.offerId(), through, lossesKnownAt, Head.of(view), files),
                                        lease.files().lost()),
                                reply);
                    }
                });
    }

    /** The state may not fit in memory twice, so it goes to a file that is deleted at once, and lasts while it is open. */
    private void offerState(Lease lease, CompletableFuture<Bytes> reply) {
        Head head = sequencer.head();
        if (!consensus.isVoting()) {
            refuse(reply, "is not a voter");
            return;
        }
        CommandTail kept = keepCommands();
        if (!kept.end().equals(head)) {
            kept.restartAt(head);
        }
        ReplicatedState.Image image = sequencer.capture();
        SealedFile spool = ArchivedState.spoolOn(environment.disk());
        sendOrRefuse(
                () -> {
                    SealedFile.Write write = spool.prepare(image::writeTo);
                    boolean isOpen = environment.diskAccount().trySave(write.fileBytes(), write.action())
                            && lease.files().add(spool);
                    spool.delete();
                    return isOpen
                            ? new BackupRequest.Offer(
                                    lease.offerId(),
                                    head.time(),
                                    0,
                                    head,
                                    lease.files().files())
                            : null;
                },
                "has no room on its disk for a copy of " + Unit.SEQUENCER,
                reply);
    }

    private void useOffer(
            long backupId, long offerId, Function<OfferedFiles, @Nullable Record> use, CompletableFuture<Bytes> reply) {
        Lease lease = offers.get(backupId);
        if (lease == null || lease.offerId() != offerId) {
            refuse(reply, "no longer has the files open");
            return;
        }
        lease.expiry().cancel();
        offers.remove(backupId);
        lease(backupId, offerId, lease.files());
        sendOrRefuse(() -> use.apply(lease.files()), "found a file damaged or deleted", reply);
    }

    private Lease lease(long backupId, long offerId, OfferedFiles files) {
        Lease lease = new Lease(offerId, files, environment.loop().schedule(LEASE_MS, () -> endLease(backupId)));
        offers.put(backupId, lease);
        return lease;
    }

    private void endLease(long backupId) {
        Lease lease = offers.remove(backupId);
        if (lease != null) {
            lease.expiry().cancel();
            io.post(lease.files()::close);
        }
    }

    private void send(Record answer, CompletableFuture<Bytes> reply) {
        sendOrRefuse(() -> answer, "is short of memory", reply);
    }

    /** The answer is made and encoded off the loop. */
    private void sendOrRefuse(Supplier<@Nullable Record> answer, String otherwise, CompletableFuture<Bytes> reply) {
        io.<@Nullable Bytes>submit(
                () -> {
                    Record made = unlessItFails(answer, reply);
                    return made == null
                            ? null
                            : LargeArrays.tryToMake("a piece of a backup", () -> Dialect.reply(made));
                },
                encoded -> {
                    if (encoded == null) {
                        refuse(reply, otherwise);
                    } else {
                        reply.complete(encoded);
                    }
                });
    }

    /** The files' owners may delete them and their folders at any moment. If it is the disk that fails, they will stop the node. */
    private <T> @Nullable T unlessItFails(Supplier<@Nullable T> reading, CompletableFuture<Bytes> reply) {
        try {
            return reading.get();
        } catch (UncheckedIOException e) {
            LoggerFactory.getLogger(BackupService.class).warn("A backup could not be served: {}", e.getMessage());
            return null;
        } catch (RuntimeException thrown) {
            MillraceException error = environment.loop().contained(thrown);
            environment.loop().execute(() -> reply.completeExceptionally(error));
            return null;
        }
    }

    private void refuse(CompletableFuture<Bytes> reply, String why) {
        reply.completeExceptionally(new MillraceException(ErrorCode.UNAVAILABLE, environment.address() + " " + why));
    }
}
