package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.BackupRequest;
import dev.millrace.cluster.backup.Stock;
import dev.millrace.cluster.backup.Unit;
import dev.millrace.cluster.results.LostResults;
import dev.millrace.cluster.storage.CommittedFile;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Copies a unit's files from one of the nodes that have them, less whatever the archive has already. */
final class UnitCopier {
    private final Source source;
    private final Asker asker;
    private final ArchiveWriter archive;
    /** By node and path, the files of tries that failed later. A file may expire during a long copy, which must not then start from nothing. */
    private final Map<List<String>, Entry.FileCopy> salvaged = new LinkedHashMap<>();

    /** By shard, what its last offer lacked. The archive was found to lack that too. */
    private final Map<ShardId, LostResults> lacked = new HashMap<>();

    private final Runnable onOmission;

    /** {@code onOmission} runs when it goes on without results that have not expired. */
    UnitCopier(Source source, Asker asker, ArchiveWriter archive, Runnable onOmission) {
        this.onOmission = onOmission;
        this.source = source;
        this.asker = asker;
        this.archive = archive;
    }

    /** Call it before their blobs are swept. */
    void forgetFailedTries() {
        salvaged.clear();
    }

    /** {@code meanwhile} runs between one piece and the next. */
    Entry.UnitCopy copy(Stock.Need need, Entry.@Nullable UnitCopy old, Runnable meanwhile) {
        if (old != null && need.holders().contains(old.source())) {
            try {
                return copyFrom(old.source(), need, old, meanwhile);
            } catch (MillraceException refusal) {
                Asker.throwUnlessRetryable(refusal);
            }
        }
        return asker.fromAny(need.holders(), address -> copyFrom(address, need, old, meanwhile));
    }

    private Entry.UnitCopy copyFrom(String address, Stock.Need need, Entry.@Nullable UnitCopy old, Runnable meanwhile) {
        meanwhile.run();
        return copyOffer(address, need.unit(), open(address, need), old, meanwhile);
    }

    BackupRequest.Offer open(String address, Stock.Need need) {
        BackupRequest.Offer offer;
        if (need.unit() instanceof Unit.OfShard unit) {
            BackupRequest.ShardOffer opened =
                    source.ask(address, new BackupRequest.OpenShard(unit), BackupRequest.ShardOffer.class);
            doWithout(opened.lost(), unit);
            offer = opened.offer();
        } else {
            offer = source.ask(address, new BackupRequest.OpenUnit(need.unit()), BackupRequest.Offer.class);
        }
        if (offer.through() < need.through() || offer.lossesKnownAt() < need.lossesKnownAt()) {
            throw new MillraceException(ErrorCode.UNAVAILABLE, address + " has yet to catch up with " + need.unit());
        }
        return offer;
    }

    /** The archive has every result through its end that its copy does not lack, either stored or by way of its log. */
    private void doWithout(LostResults lost, Unit.OfShard unit) {
        if (!lost.exceed(lacked.getOrDefault(unit.shard(), LostResults.NONE), Long.MAX_VALUE)) {
            lacked.put(unit.shard(), lost);
            return;
        }
        Head end = archive.end();
        ArchiveReader committed = archive.reader();
        LostResults lostThere = committed.units().stream()
                .filter(copy -> copy.unit().equals(unit))
                .map(copy -> committed.lostIn(copy, unit.shard()))
                .findAny()
                .orElse(LostResults.NONE);
        if (end != null && lost.exceed(lostThere, end.time())) {
            throw archive.onlyCopyOf("has results that the cluster has lost since");
        }
        lacked.put(unit.shard(), lost);
        onOmission.run();
    }

    /** The offer's only file, which is not put in the archive. */
    Bytes fetch(String address, BackupRequest.Offer offer, Runnable meanwhile) {
        source.ask(address, new BackupRequest.OpenFile(offer.id(), 0, null), BackupRequest.FileOpened.class);
        int length = Math.toIntExact(offer.files().get(0).length());
        ByteWriter file = new ByteWriter(length);
        while (file.size() < length) {
            file.putRaw(pieceOf(address, offer, 0, file.size()));
            meanwhile.run();
        }
        return file.view();
    }

    private Bytes pieceOf(String address, BackupRequest.Offer offer, int index, long position) {
        return source.ask(
                        address, new BackupRequest.ReadFile(offer.id(), index, position), BackupRequest.FilePiece.class)
                .bytes();
    }

    private Entry.UnitCopy copyOffer(
            String address, Unit unit, BackupRequest.Offer offer, Entry.@Nullable UnitCopy old, Runnable meanwhile) {
        Map<String, Entry.FileCopy> had = new HashMap<>();
        if (old != null) {
            old.files().forEach(file -> had.put(file.file().path(), file));
        }
        List<Entry.FileCopy> files = new ArrayList<>();
        for (CommittedFile file : offer.files()) {
            List<String> key = List.of(address, file.path());
            Entry.FileCopy before = salvaged.getOrDefault(key, had.get(file.path()));
            Entry.FileCopy copy = before != null && before.file().equals(file)
                    ? before
                    : copyFile(address, offer, files.size(), before, meanwhile);
            salvaged.put(key, copy);
            files.add(copy);
        }
        return new Entry.UnitCopy(unit, address, offer.through(), offer.lossesKnownAt(), offer.head(), files);
    }

    private Entry.FileCopy copyFile(
            String address, BackupRequest.Offer offer, int index, Entry.@Nullable FileCopy before, Runnable meanwhile) {
        CommittedFile file = offer.files().get(index);
        BackupRequest open = new BackupRequest.OpenFile(offer.id(), index, before == null ? null : before.file());
        List<Blob> pieces = new ArrayList<>();
        long position = 0;
        if (source.ask(address, open, BackupRequest.FileOpened.class).continues() && before != null) {
            pieces.addAll(before.pieces());
            position = before.file().length();
        }
        ByteWriter gathered = new ByteWriter();
        while (position < file.length()) {
            Bytes piece = pieceOf(address, offer, index, position);
            position += piece.length();
            if (gathered.putRaw(piece).size() >= ArchiveWriter.FULL_BYTES || position == file.length()) {
                pieces.add(archive.put(gathered.view()));
                gathered = new ByteWriter();
            }
            meanwhile.run();
        }
        return new Entry.FileCopy(file, pieces);
    }
}
