package dev.millrace.cluster.view;

import dev.millrace.records.Name;

/**
 * The tables in which a replacement's rows gather, from level 9. Each is an ordinary table that takes records, and that no statement can name
 * and no listing shows. Its name says which table it is for.
 */
public final class Staging {
    /** No name that is written without quotes has the dash. */
    private static final String MARK = "staged-";

    private Staging() {}

    public static Name nameOf(int tableId, int stagedId) {
        return Name.unquoted(MARK + tableId + "-" + stagedId);
    }

    public static boolean isStaged(StreamInfo stream) {
        return !stream.name().quoted() && stream.name().written().startsWith(MARK);
    }

    /** The id of the table whose rows it is to replace. */
    public static int targetOf(StreamInfo staged) {
        String name = staged.name().written();
        return Integer.parseInt(name, MARK.length(), name.lastIndexOf('-'), 10);
    }
}
