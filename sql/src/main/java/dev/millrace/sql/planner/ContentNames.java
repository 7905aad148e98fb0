package dev.millrace.sql.planner;

import dev.millrace.records.Name;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Names for subqueries and derived streams. Equal ones get equal names, which is how statements come to share them. */
final class ContentNames {
    private static final int NAME_BYTES = 8;

    private ContentNames() {}

    /** @param cohort a label of {@link dev.millrace.sql.Cohorts} */
    static Name of(String kind, Bytes content, String cohort) {
        return Name.internal(kind + "-" + digestOf(content) + cohort);
    }

    static String cohortLabel(String occasion) {
        return "." + digestOf(Bytes.of(occasion.getBytes(StandardCharsets.UTF_8)));
    }

    private static String digestOf(Bytes content) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(content.toArray());
            return HexFormat.of().formatHex(digest, 0, NAME_BYTES);
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException("every Java runtime has SHA-256", impossible);
        }
    }
}
