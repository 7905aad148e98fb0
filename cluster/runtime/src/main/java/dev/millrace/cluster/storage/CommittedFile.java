package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.Bytes;

/**
 * A file as far as its owner has committed it. Its <em>seal</em> is the range that holds the checksums of the rest, such as a header or an
 * index, and so tells this content from any other. Archives store it.
 */
public record CommittedFile(String path, long length, long sealAt, int sealLength, int sealChecksum) {
    /** Whether the file is this one, or has grown from it. It blocks. */
    public boolean isStartOf(Disk.File file) {
        return sealAt >= 0
                && sealLength >= 0
                && sealLength <= length
                && sealAt <= length - sealLength
                && length <= file.size()
                && Bytes.of(file.read(sealAt, sealLength)).checksum() == sealChecksum;
    }
}
