package dev.millrace.cluster.storage;

/** A file was written by a later release. The node stops, since guessing at the file could destroy it. */
public final class NewerFormatException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    NewerFormatException(String path, int found, int supported) {
        super("the file '" + path + "' has format version " + found + ", and this release reads up to version "
                + supported + ". Run a newer release on this data folder.");
    }
}
