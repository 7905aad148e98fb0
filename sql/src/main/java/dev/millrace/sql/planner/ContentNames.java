package dev.millrace.sql.planner;

import dev.millrace.records.Name;
import dev.millrace.records.wire.Bytes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Names for subqueries and derived streams. Equal ones get equal names, which is how statements come to share them. */
final class ContentNames {
    private static final int NAME_BYTES = 8;

    private ContentNames() {}

    static Name of(String kind, Bytes content) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(content.toArray());
            return Name.internal(kind + "-" + HexFormat.of().formatHex(digest, 0, NAME_BYTES));
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException("every Java runtime has SHA-256", impossible);
        }
    }
}
