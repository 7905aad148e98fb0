package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.RestoreRequest;
import dev.millrace.cluster.backup.Unit;
import dev.millrace.cluster.consensus.Reservation;
import dev.millrace.cluster.log.batches.LoggedBatch;
import dev.millrace.cluster.sequencer.ArchivedState;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Resettlement;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Deals an archive out to empty nodes, and founds a cluster on them. Nothing is founded unless every object has passed its checksum. Its
 * methods throw {@link MillraceException}.
 */
public final class Restorer {
    /** Small enough for the memory that the smallest node has for requests. */
    private static final int REQUEST_BYTES = 1 << 20;

    /** Runs jobs in any order, perhaps several at once. It returns when all have ended, and throws what the first to fail threw. */
    public interface Crew {
        void run(List<Runnable> jobs);
    }

    /** A backup that the archive keeps from just before a deletion, which is in words. */
    public record Kept(long asOf, String deletion) {}

    static final Crew ALONE = jobs -> jobs.forEach(Runnable::run);

    private final ArchiveStore store;
    private final Crew crew;
    private final ArchiveReader archive;
    private final ArchivedState state;
    private final long sourceId;
    private final AtomicLong readBytes = new AtomicLong();

    /** One that does everything on the caller's thread. */
    public Restorer(ArchiveStore store) {
        this(store, ALONE);
    }

    /** Sees that the archive is whole, and reads its definitions. It calls no node. */
    public Restorer(ArchiveStore store, Crew crew) {
        this(store, crew, finishedIn(store), false);
    }

    Restorer(ArchiveStore store, Crew crew, Manifest manifest, boolean isPinned) {
        this.store = store;
        this.crew = crew;
        archive = new ArchiveReader(store, manifest, isPinned);
        sourceId = manifest.clusterId();
        state = new ArchivedState(
                StateCopier.fileOf(
                        archive.units().stream().filter(copy -> copy.unit().equals(Unit.SEQUENCER)), this::read),
                target -> target);
        StateCopier.replay(archive.packs(Entry.Pack.Kind.COMMANDS), this::read, state);
        if (!Head.of(state.view()).equals(manifest.end())) {
            throw ArchiveReader.damage(store, Manifest.NAME, "names another last tick than its commands make");
        }
    }

    /** The oldest first. */
    public static List<Kept> keptIn(ArchiveStore store) {
        return KeptState.in(store).stream()
                .map(state -> new Kept(state.end().time(), state.shortWords()))
                .toList();
    }

    /** For the newest of those that {@link #keptIn} gives which ends by this time. */
    public static Restorer asOf(long time, ArchiveStore store, Crew crew) {
        long writer = finishedIn(store).writer();
        KeptState found = KeptState.in(store).stream()
                .filter(state -> state.end().time() <= time)
                .reduce((older, newer) -> newer)
                .orElseThrow(() -> ArchiveReader.refusal(
                        store, "keeps no such earlier backup; 'millrace backup --check' lists those that it has"));
        return new Restorer(store, crew, found.asManifest(writer), true);
    }

    private static Manifest finishedIn(ArchiveStore store) {
        Manifest manifest = Manifest.in(store);
        if (manifest == null) {
            throw ArchiveReader.refusal(store, "has no " + Manifest.NAME + ", so it holds no backup");
        } else if (manifest.end() == null) {
            throw ArchiveReader.refusal(store, "is half-written: its first backup never finished");
        }
        return manifest;
    }

    /** The cluster as of the archive's end, with the members that it had. */
    public ClusterView view() {
        return state.view();
    }

    Holdings holdings() {
        return new Holdings(state);
    }

    public long totalBytes() {
        return archive.entries().flatMap(Entry::blobs).mapToLong(Blob::length).sum();
    }

    /** Safe from any thread. */
    public long readBytes() {
        return readBytes.get();
    }

    /** Does all that a restore would but call the nodes. */
    public Lacks check() {
        return deal(new Resettlement(List.of("")), (member, request) -> {});
    }

    /**
     * Restores to a node and the others in its join list. If it is cut short, it may be done again.
     *
     * @param newId for the cluster, drawn at random
     * @param patienceMs how long to go on trying each request
     */
    public Lacks restore(NodeLine line, List<String> anyOf, SinkLocker locker, long newId, long patienceMs) {
        Asker asker = new Asker(line, patienceMs);
        Reservation none = new Reservation(0, 0);
        List<String> nodes = asker.persist(
                        () -> asker.fromAny(anyOf, address -> ask(asker, address, none, new RestoreRequest.Describe())))
                .nodes();
        long fingerprint = fingerprintFor(nodes);
        Reservation found = new Reservation(newId, fingerprint);
        for (String address : nodes) {
            RestoreRequest.EmptyNode node =
                    asker.persist(() -> ask(asker, address, none, new RestoreRequest.Describe()));
            if (!node.address().equals(address) || !node.nodes().equals(nodes)) {
                throw new MillraceException(
                        ErrorCode.BAD_REQUEST,
                        "the node at " + address + " has another --address or --join than the list " + nodes
                                + " calls for");
            }
            found = node.reservation() != null && node.reservation().fingerprint() == fingerprint
                    ? node.reservation()
                    : found;
        }
        Reservation reservation = found;
        BiConsumer<Integer, RestoreRequest> send =
                (member, request) -> asker.persist(() -> ask(asker, nodes.get(member), reservation, request));
        Resettlement places = new Resettlement(nodes);
        everyoneIn(places).forEach(member -> send.accept(member, new RestoreRequest.Reserve()));
        Lacks lacks = deal(places, send);
        Bytes founding = state.resettled(places, locker::unlockOrHide);
        putFile(RestoreRequest.STATE_PATH, 0, founding, request -> send.accept(0, request));
        send.accept(0, new RestoreRequest.Found(founding.checksum()));
        return lacks;
    }

    /** The batches go last, since a standby that is still running replaces the rest sooner. */
    private Lacks deal(Resettlement places, BiConsumer<Integer, RestoreRequest> send) {
        RecordCount count = new RecordCount(view());
        List<Runnable> jobs = new ArrayList<>();
        jobs.add(() -> dealTicks(places, count, send));
        for (Entry.UnitCopy copy : archive.units()) {
            if (!copy.unit().equals(Unit.SEQUENCER)) {
                List<Integer> members = copy.unit() instanceof Unit.OfShard of
                        ? places.replicasOf(of.shard().partition())
                        : everyoneIn(places);
                copy.files()
                        .forEach(file -> jobs.add(() ->
                                dealFile(file, request -> members.forEach(member -> send.accept(member, request)))));
            }
        }
        for (Entry.Pack pack : archive.packs(Entry.Pack.Kind.BATCHES)) {
            jobs.add(() ->
                    inRuns(pack, Codec.of(LoggedBatch.class)::read, run -> dealBatches(run, places, count, send)));
        }
        crew.run(jobs);
        return new Lacks(count.missing(), queriesThatLackResults());
    }

    private List<String> queriesThatLackResults() {
        return archive.units().stream()
                .flatMap(copy -> copy.unit() instanceof Unit.OfShard of
                        ? archive.lostIn(copy, of.shard()).queries(of.shard(), view()).stream()
                        : Stream.empty())
                .map(query -> query.name().written())
                .distinct()
                .sorted()
                .toList();
    }

    private void dealFile(Entry.FileCopy copy, Consumer<RestoreRequest> send) {
        long position = 0;
        for (Blob piece : copy.pieces()) {
            putFile(copy.file().path(), position, read(piece), send);
            position += piece.length();
        }
    }

    private void dealTicks(Resettlement places, RecordCount count, BiConsumer<Integer, RestoreRequest> send) {
        long firstKept = view().cut().firstKeptTick();
        long[] next = {firstKept};
        for (Entry.Pack pack : archive.packs(Entry.Pack.Kind.TICKS)) {
            inRuns(pack, Codec.of(Tick.class)::read, run -> {
                List<Tick> kept = new ArrayList<>();
                for (Tick tick : run) {
                    if (tick.index() == next[0]) {
                        kept.add(places.apply(tick));
                        count.expect(tick);
                        next[0]++;
                    }
                }
                everyoneIn(places).forEach(member -> send.accept(member, new RestoreRequest.PutTicks(kept)));
            });
        }
        if (next[0] != view().tickIndex() + 1) {
            throw ArchiveReader.damage(store, Manifest.NAME, "names nothing that has tick " + next[0]);
        }
    }

    private void dealBatches(
            List<LoggedBatch> run, Resettlement places, RecordCount count, BiConsumer<Integer, RestoreRequest> send) {
        Map<Integer, List<LoggedBatch>> byMember = new TreeMap<>();
        for (LoggedBatch old : run) {
            count.find(old);
            long retentionMs = view().catalog().stream(old.batch().streamId()).retentionMs();
            LoggedBatch moved = new LoggedBatch(old.tickTime(), places.apply(old.batch()), retentionMs, old.rows());
            for (int member : moved.batch().holders()) {
                byMember.computeIfAbsent(member, any -> new ArrayList<>()).add(moved);
            }
        }
        byMember.forEach((member, batches) -> send.accept(member, new RestoreRequest.PutBatches(batches)));
    }

    /** Gives the pack's items, about a request's worth at a time. */
    private <T> void inRuns(Entry.Pack pack, Function<ByteReader, T> item, Consumer<List<T>> visitor) {
        ByteReader in = new ByteReader(read(pack.blob()));
        while (in.remaining() > 0) {
            List<T> run = new ArrayList<>();
            int until = Math.max(0, in.remaining() - REQUEST_BYTES);
            while (in.remaining() > until) {
                run.add(item.apply(in));
            }
            visitor.accept(run);
        }
    }

    private Bytes read(Blob blob) {
        Bytes content = archive.read(blob);
        readBytes.addAndGet(content.length());
        return content;
    }

    private long fingerprintFor(List<String> nodes) {
        ByteWriter out = new ByteWriter().putLong(sourceId).putLong(view().time());
        nodes.forEach(out::putText);
        return ByteBuffer.wrap(out.view().sha256()).getLong();
    }

    private static void putFile(String path, long position, Bytes bytes, Consumer<RestoreRequest> send) {
        for (int at = 0; at < bytes.length(); at += REQUEST_BYTES) {
            send.accept(new RestoreRequest.PutFile(
                    path, position + at, bytes.slice(at, Math.min(REQUEST_BYTES, bytes.length() - at))));
        }
    }

    private static List<Integer> everyoneIn(Resettlement places) {
        return IntStream.range(0, places.addresses().size()).boxed().toList();
    }

    private static RestoreRequest.EmptyNode ask(
            Asker asker, String address, Reservation reservation, RestoreRequest request) {
        return asker.ask(
                address,
                new RestoreRequest.Addressed(reservation, request),
                request.getClass(),
                RestoreRequest.EmptyNode.class);
    }
}
