package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.CommittedFile;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.List;

/** For a backup: one of the segments that a shard's manifest has committed. A store only appends to it, or deletes it. Calls block. */
public final class ResultFiles {
    private final Disk disk;
    private final String folder;
    private final Manifest.Segment segment;

    private ResultFiles(Disk disk, String folder, Manifest.Segment segment) {
        this.disk = disk;
        this.folder = folder;
        this.segment = segment;
    }

    public static SealedFile manifestOf(Disk disk, ShardId shard) {
        return new ResultFolder(disk, shard.toString()).manifest();
    }

    public static String manifestPathOf(ShardId shard) {
        return folderOf(shard) + "/" + ResultFolder.MANIFEST;
    }

    /** With the manifest, they are all of the shard's stored results. */
    public static List<ResultFiles> namedBy(Bytes manifest, Disk disk, ShardId shard) {
        return Codec.of(Manifest.class).read(new ByteReader(manifest)).segments().stream()
                .map(segment -> new ResultFiles(disk, folderOf(shard), segment))
                .toList();
    }

    public CommittedFile committed() {
        SegmentFile.Extent index = segment.chunks();
        return new CommittedFile(
                folder + "/" + SegmentFile.nameOf(segment.id()),
                index.position() + index.length(),
                index.position(),
                index.length(),
                index.checksum());
    }

    /** Checks every chunk that ends after the position. */
    public boolean isIntactFrom(long position) {
        try (SegmentFile file = new SegmentFile(disk, folder, segment.id())) {
            ArchiveScrub scrub = new ArchiveScrub(id -> file);
            for (Chunk chunk : file.read(Chunk.Index.class, segment.chunks()).chunks()) {
                if (chunk.directory().position() >= position) {
                    scrub.check(chunk, file);
                }
            }
            return true;
        } catch (SegmentFile.DamagedException e) {
            return false;
        }
    }

    private static String folderOf(ShardId shard) {
        return ResultFolder.ROOT + "/" + shard;
    }
}
