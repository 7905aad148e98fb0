package dev.millrace.records.encoding;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** The distinct texts of one column of the chunk being written, numbered in order of first use. */
final class TextDictionary {
    private final Map<String, Integer> codes = new LinkedHashMap<>();

    int codeOf(String text) {
        Integer code = codes.get(text);
        if (code == null) {
            checkSurrogates(text);
            code = codes.size();
            codes.put(text, code);
        }
        return code;
    }

    /** Encoding would silently turn half of a surrogate pair into a question mark. */
    private static void checkSurrogates(String text) {
        int index = 0;
        while (index < text.length()) {
            int codePoint = text.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw new MillraceException(ErrorCode.BAD_RECORD, "the text has half of a surrogate pair");
            }
            index += Character.charCount(codePoint);
        }
    }

    void forgetEntriesNotIn(long[] usedCodes, int count) {
        long lastUsed = Arrays.stream(usedCodes, 0, count).max().orElse(-1);
        codes.values().removeIf(code -> code > lastUsed);
    }

    /** Writes the dictionary and starts afresh. */
    void flush(ByteWriter out) {
        ByteWriter entries = new ByteWriter();
        codes.keySet().forEach(entries::putText);
        out.putUnsigned(codes.size()).putBytes(entries.view());
        codes.clear();
    }
}
