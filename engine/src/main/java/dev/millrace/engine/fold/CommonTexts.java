package dev.millrace.engine.fold;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.encoding.TextPool;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;

/** Gives the first few short texts of a column <em>codes</em> that last, so that one long can say which of them pass a condition. */
final class CommonTexts {
    /** The code of all the rest. */
    static final int OTHER = Long.SIZE - 1;

    private static final byte NULL = 0;
    private static final int TEXT_BYTES = 44;
    private static final int LONGEST = 64;
    private static final int RECENT = 256;

    private final Object2IntOpenHashMap<String> codes = new Object2IntOpenHashMap<>();

    private final String[] byCode = new String[OTHER];

    /** By the place of a text's tag. */
    private final long[] recentTags = new long[RECENT];

    private final byte[] recentCodes = new byte[RECENT];

    CommonTexts() {
        byCode[NULL] = "";
    }

    /** Sets the codes of the rows from one up to another, which have tags, and gives each common text one object. Returns the bytes of the rest. */
    long code(ColumnVector texts, int from, int to, byte[] into) {
        long otherBytes = 0;
        for (int row = from; row < to; row++) {
            long tag = texts.tags[row];
            int place = TextPool.placeOf(tag) % RECENT;
            if (!texts.isNull(row) && (tag == TextPool.NO_TAG || recentTags[place] != tag)) {
                recentTags[place] = tag;
                recentCodes[place] = (byte) codeOf(texts.texts[row]);
            }
            into[row] = texts.isNull(row) ? NULL : recentCodes[place];
            if (into[row] == OTHER) {
                otherBytes += TEXT_BYTES + texts.texts[row].length();
            } else {
                texts.texts[row] = byCode[into[row]];
            }
        }
        return otherBytes;
    }

    private int codeOf(String text) {
        int code = text.length() > LONGEST ? OTHER : codes.getOrDefault(text, Math.min(OTHER, 1 + codes.size()));
        if (code != OTHER && code > codes.size()) {
            codes.put(text, code);
            byCode[code] = text;
        }
        return code;
    }
}
