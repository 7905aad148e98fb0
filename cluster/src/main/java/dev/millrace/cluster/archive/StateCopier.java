package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.BackupRequest;
import dev.millrace.cluster.backup.Stock;
import dev.millrace.cluster.backup.Unit;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a copy of the sequencer's state, and the commands that have followed it. */
final class StateCopier {
    /** A restore replays them, so the state is copied again once they outweigh it by this. */
    private static final long SPARE_COMMAND_BYTES = 8 << 20;

    private final Source source;
    private final Asker asker;
    private final UnitCopier units;
    private final ArchiveWriter archive;
    private final Set<Entry.Pack> packs = new LinkedHashSet<>();
    private PackWriter commands;
    private Entry.@Nullable UnitCopy copy;
    private Head head;

    StateCopier(Source source, Asker asker, UnitCopier units, ArchiveWriter archive) {
        this.source = source;
        this.asker = asker;
        this.units = units;
        this.archive = archive;
        commands = new PackWriter(Entry.Pack.Kind.COMMANDS, archive, packs);
        head = Objects.requireNonNullElse(archive.end(), new Head(0, 0, 0));
        archive.committed().forEach(entry -> {
            if (entry instanceof Entry.Pack pack && pack.kind() == Entry.Pack.Kind.COMMANDS) {
                packs.add(pack);
            } else if (entry instanceof Entry.UnitCopy unit && unit.unit().equals(Unit.SEQUENCER)) {
                copy = unit;
            }
        });
    }

    /** Takes stock, and brings the state to exactly that tick. */
    Stock catchUp() {
        Stock stock = source.takeStock();
        if (copy != null
                && bytesOf(packs.stream()) <= bytesOf(Stream.of(copy)) + SPARE_COMMAND_BYTES
                && stock.voters().contains(copy.source())) {
            try {
                return follow(copy.source(), stock);
            } catch (MillraceException refusal) {
                Asker.throwUnlessRetryable(refusal);
            }
        }
        Entry.UnitCopy fresh = units.copy(new Stock.Need(Unit.SEQUENCER, 0, false, 0, stock.voters()), null, () -> {});
        copy = fresh;
        head = fresh.head();
        packs.clear();
        commands = new PackWriter(Entry.Pack.Kind.COMMANDS, archive, packs);
        return follow(fresh.source(), source.takeStock());
    }

    Stream<Entry> entries() {
        commands.flush();
        return Stream.concat(Stream.of(Objects.requireNonNull(copy)), packs.stream());
    }

    private Stock follow(String voter, Stock stock) {
        return asker.fromAny(List.of(voter), address -> {
            while (head.index() < stock.head().index()) {
                BackupRequest.CommandsRead read = source.ask(
                        address,
                        new BackupRequest.ReadCommands(head, stock.head().index()),
                        BackupRequest.CommandsRead.class);
                head = read.head();
                commands.add(head.index(), head.time(), out -> read.commands().forEach(out::putBytes));
            }
            if (!head.equals(stock.head())) {
                throw new MillraceException(ErrorCode.UNAVAILABLE, address + " is not at the cluster's tick");
            }
            return stock;
        });
    }

    private static long bytesOf(Stream<? extends Entry> entries) {
        return entries.flatMap(Entry::blobs).mapToLong(Blob::length).sum();
    }
}
