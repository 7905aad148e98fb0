package dev.millrace.records.text;

import dev.millrace.records.Condition;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Gathers the rejected lines that a body of line protocol meant for one stream. */
final class RejectedPile {
    private static final Pattern WHOLE_NUMBER = Pattern.compile("-?[0-9]+");

    private final String source;
    private final PointFingerprints fingerprints;
    private final RejectedRows rows = new RejectedRows();
    private final ByteWriter lines = new ByteWriter();
    private boolean someMayRepeat;

    /** @param isNumbered whether a resend is the same delivery, so that lines with no stamp are known again too */
    RejectedPile(String source, PointFingerprints fingerprints, boolean isNumbered) {
        this.source = source;
        this.fingerprints = fingerprints;
        someMayRepeat = isNumbered;
    }

    /** Returns no less than the bytes that its row takes. */
    int add(Bytes point, String reason) {
        boolean isStamped = seemsStamped(point);
        someMayRepeat |= isStamped;
        fingerprints.addRejected(point, isStamped, lines);
        return rows.add(source, reason, point);
    }

    LineProtocol.Rejected finish() {
        return new LineProtocol.Rejected(rows.finish(), someMayRepeat ? new Condition.Points(lines.view()) : null);
    }

    /** Whether its last word is a whole number. The syntax before that may be too bad to say more. */
    private static boolean seemsStamped(Bytes point) {
        String text = new String(point.array(), point.offset(), point.length(), StandardCharsets.ISO_8859_1).strip();
        return WHOLE_NUMBER.matcher(text.substring(text.lastIndexOf(' ') + 1)).matches();
    }
}
