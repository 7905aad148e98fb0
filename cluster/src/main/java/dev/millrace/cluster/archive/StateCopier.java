package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.BackupRequest;
import dev.millrace.cluster.backup.Inventory;
import dev.millrace.cluster.backup.Stock;
import dev.millrace.cluster.backup.Unit;
import dev.millrace.cluster.sequencer.ArchivedState;
import dev.millrace.cluster.sequencer.SinkSecrets;
import dev.millrace.cluster.storage.CommittedFile;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of the sequencer's state, and the commands that have followed it. A command that may hold a sink's secret is never stored.
 * The state that it leads to is, with its secrets locked.
 */
final class StateCopier {
    /** A restore replays them, so the state is copied again once they outweigh it by this. */
    private static final long SPARE_COMMAND_BYTES = 8 << 20;

    private final Source source;
    private final Asker asker;
    private final UnitCopier units;
    private final ArchiveWriter archive;
    private final SinkLocker locker;
    private Entry.@Nullable UnitCopy copy;
    /** The content of that copy, until it has been stored. */
    private @Nullable Bytes fetched;

    private Commands commands;

    StateCopier(Source source, Asker asker, UnitCopier units, ArchiveWriter archive, SinkLocker locker) {
        this.locker = locker;
        this.source = source;
        this.asker = asker;
        this.units = units;
        this.archive = archive;
        commands = new Commands(Objects.requireNonNullElse(archive.end(), new Head(0, 0, 0)));
        archive.committed().forEach(entry -> {
            if (entry instanceof Entry.Pack pack && pack.kind() == Entry.Pack.Kind.COMMANDS) {
                commands.packs.add(pack);
            } else if (entry instanceof Entry.UnitCopy unit && unit.unit().equals(Unit.SEQUENCER)) {
                copy = unit;
            }
        });
        if (copy != null
                && !SinkSecrets.targetsIn(SealedFile.contentOf(fileOf(Stream.of(copy), archive.blobs())))
                        .allMatch(target -> locker.unlock(target).isPresent())) {
            // The key has been lost, or there was none.
            copy = null;
        }
    }

    /** Takes stock, and brings the state to exactly that tick. */
    Inventory catchUp() {
        Inventory inventory = fetchNews();
        Entry.UnitCopy base = Objects.requireNonNull(copy);
        ArchivedState state = now();
        if (!commands.withheld.isEmpty()
                || (fetched != null && SinkSecrets.mayBeInState(SealedFile.contentOf(fetched)))) {
            Bytes locked = state.asFile(locker::lock)
                    .orElseThrow(() -> new MillraceException(
                            ErrorCode.UNAVAILABLE,
                            "a long list of statements that defines a sink is still being applied"));
            store(locked, base, commands.head);
            commands = new Commands(commands.head);
            commands.state = state;
        } else if (fetched != null) {
            store(fetched, base, base.head());
        }
        return inventory;
    }

    /** As of the last {@link #catchUp}. What a statement does depends on the secrets that it finds, so it has the true ones. */
    ArchivedState now() {
        if (commands.state == null) {
            commands.writer.flush();
            Function<Blob, Bytes> blobs = archive.blobs();
            ArchivedState state = new ArchivedState(
                    fetched != null ? fetched : fileOf(Stream.of(Objects.requireNonNull(copy)), blobs),
                    target -> locker.unlock(target).orElseThrow(() -> {
                        copy = null;
                        return new MillraceException(ErrorCode.UNAVAILABLE, "the sinks' secrets must be copied again");
                    }));
            replay(commands.packs, blobs, state);
            commands.withheld.forEach(state::apply);
            commands.state = state;
        }
        return commands.state;
    }

    static Bytes fileOf(Stream<Entry.UnitCopy> copy, Function<Blob, Bytes> blobs) {
        ByteWriter file = new ByteWriter();
        copy.flatMap(Entry::blobs).map(blobs).forEach(file::putRaw);
        return file.view();
    }

    static void replay(Collection<Entry.Pack> packs, Function<Blob, Bytes> blobs, ArchivedState state) {
        for (Entry.Pack pack : packs) {
            for (ByteReader in = new ByteReader(blobs.apply(pack.blob())); in.remaining() > 0; ) {
                state.apply(in.getBytes());
            }
        }
    }

    private Inventory fetchNews() {
        Inventory inventory = source.takeInventory();
        List<String> voters = inventory.stock().voters();
        if (copy != null
                && bytesOf(commands.packs.stream()) <= bytesOf(Stream.of(copy)) + SPARE_COMMAND_BYTES
                && voters.contains(copy.source())) {
            try {
                return asker.fromAny(List.of(copy.source()), voter -> commands.follow(voter, inventory));
            } catch (MillraceException refusal) {
                Asker.throwUnlessRetryable(refusal);
            }
        }
        return asker.fromAny(voters, this::copyAfresh);
    }

    Stream<Entry> entries() {
        commands.writer.flush();
        return Stream.concat(Stream.of(Objects.requireNonNull(copy)), commands.packs.stream());
    }

    /** A voter keeps only its newest commands, so they are fetched between the pieces of the state. */
    private Inventory copyAfresh(String voter) {
        BackupRequest.Offer offer = units.open(voter, new Stock.Need(Unit.SEQUENCER, 0, false, 0, List.of(voter)));
        Commands later = new Commands(offer.head());
        fetched = units.fetch(voter, offer, () -> later.follow(voter, source.takeInventory()));
        copy = new Entry.UnitCopy(Unit.SEQUENCER, voter, offer.through(), 0, offer.head(), List.of());
        commands = later;
        return later.follow(voter, source.takeInventory());
    }

    private void store(Bytes file, Entry.UnitCopy base, Head head) {
        List<Blob> pieces = new ArrayList<>();
        for (int at = 0; at < file.length(); at += ArchiveWriter.FULL_BYTES) {
            pieces.add(archive.put(file.slice(at, Math.min(ArchiveWriter.FULL_BYTES, file.length() - at))));
            source.renewIfDue();
        }
        Entry.FileCopy whole = new Entry.FileCopy(new CommittedFile("", file.length(), 0, 0, 0), pieces);
        copy = new Entry.UnitCopy(Unit.SEQUENCER, base.source(), head.time(), 0, head, List.of(whole));
        fetched = null;
    }

    private static long bytesOf(Stream<? extends Entry> entries) {
        return entries.flatMap(Entry::blobs).mapToLong(Blob::length).sum();
    }

    /** Those that have followed one copy of the state. */
    private final class Commands {
        final Set<Entry.Pack> packs = new LinkedHashSet<>();
        final PackWriter writer = new PackWriter(Entry.Pack.Kind.COMMANDS, archive, packs);
        /** From the first that may hold a secret on. */
        final List<Bytes> withheld = new ArrayList<>();

        private Head head;
        /** What they have led to, once that has been asked for. */
        private @Nullable ArchivedState state;

        Commands(Head after) {
            head = after;
        }

        Inventory follow(String voter, Inventory inventory) {
            Head goal = inventory.stock().head();
            while (head.index() < goal.index()) {
                BackupRequest.CommandsRead read = source.ask(
                        voter, new BackupRequest.ReadCommands(head, goal.index()), BackupRequest.CommandsRead.class);
                head = read.head();
                if (state != null) {
                    read.commands().forEach(state::apply);
                }
                if (!withheld.isEmpty() || read.commands().stream().anyMatch(SinkSecrets::mayBeInCommand)) {
                    withheld.addAll(read.commands());
                } else {
                    writer.add(head.index(), head.time(), out -> read.commands().forEach(out::putBytes));
                }
            }
            if (!head.equals(goal)) {
                throw new MillraceException(ErrorCode.UNAVAILABLE, voter + " is not at the cluster's tick");
            }
            return inventory;
        }
    }
}
