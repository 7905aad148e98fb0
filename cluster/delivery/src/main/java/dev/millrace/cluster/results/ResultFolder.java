package dev.millrace.cluster.results;

import dev.millrace.cluster.results.Manifest.Segment;
import dev.millrace.cluster.results.SegmentFile.DamagedException;
import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The files of one shard's {@link ResultArchive}: a manifest, and the segments that it names. Every call blocks. */
final class ResultFolder {
    static final String ROOT = "results";
    static final String MANIFEST = "manifest";

    /** Format 1 had no stubs, and nothing after the manifest. Format 2 did not say which losses it knew of. Format 3 had no parts. */
    private static final int FORMAT = 4;

    private final Disk disk;
    private final String path;
    private final SealedFile manifest;

    ResultFolder(Disk disk, String name) {
        this.disk = disk;
        path = ROOT + "/" + name;
        manifest = new SealedFile(disk, path + "/" + MANIFEST, FORMAT);
    }

    SealedFile manifest() {
        return manifest;
    }

    String pathOf(long segmentId) {
        return path + "/" + SegmentFile.nameOf(segmentId);
    }

    SegmentFile open(long segmentId) {
        return new SegmentFile(disk, path, segmentId);
    }

    Bytes rowsOf(KeptRuns.Found found, ReadRows wanted) throws DamagedException {
        if (!found.window().isStub()) {
            return Bytes.of(found.window()
                    .body()
                    .slice(wanted.offset(), wanted.length())
                    .toArray());
        }
        try (SegmentFile file = open(found.segmentId())) {
            return file.read(found.window().blocks(), wanted.offset(), wanted.length());
        }
    }

    LastWindows lastWindowsIn(Segment segment) throws DamagedException {
        LastWindows last = LastWindows.NONE;
        try (SegmentFile file = open(segment.id())) {
            for (Chunk chunk : file.read(Chunk.Index.class, segment.chunks()).chunks()) {
                last = last.merge(file.read(LastWindows.class, chunk.lastWindows()));
            }
        }
        return last;
    }

    /** Frees what a save that failed has left, and writes nothing. */
    void dropUncommitted() {
        Bytes stored = manifest.readIfIntact();
        List<Segment> committed = stored == null
                ? List.of()
                : Codec.of(Manifest.class).read(new ByteReader(stored)).segments();
        for (Segment segment : committed) {
            try (SegmentFile file = open(segment.id())) {
                file.truncateAfter(segment.chunks());
            }
        }
        deleteAllBut(committed);
    }

    void deleteAllBut(List<Segment> segments) {
        Set<String> wanted = new HashSet<>(Set.of(MANIFEST));
        segments.forEach(segment -> wanted.add(SegmentFile.nameOf(segment.id())));
        for (String name : disk.list(path)) {
            if (!wanted.contains(name)) {
                disk.delete(path + "/" + name);
            }
        }
    }

    /** False if it had no files. The manifest goes first, so that a crash leaves nothing that claims to be whole. */
    boolean delete() {
        if (disk.list(path).isEmpty()) {
            return false;
        }
        manifest.delete();
        disk.list(path).forEach(name -> disk.delete(path + "/" + name));
        disk.deleteFolder(path);
        return true;
    }
}
