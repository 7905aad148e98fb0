package dev.millrace.cluster.archive;

import java.util.HexFormat;

/**
 * Points to one object of an archive.
 *
 * @param writer the run of the backup that wrote it, so that no name is used twice
 */
record Blob(long writer, long number, int length, int checksum) {
    static final String FOLDER = "objects/";

    private static final int PER_FOLDER = 1000;

    String folder() {
        return FOLDER + HexFormat.of().toHexDigits(writer) + "-" + number / PER_FOLDER;
    }

    String name() {
        return folder() + "/" + number;
    }
}
