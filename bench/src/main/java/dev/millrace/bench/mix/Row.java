package dev.millrace.bench.mix;

import org.jspecify.annotations.Nullable;

/** One record with what it joins, by field. A NULL number is NaN. Integers stay under 2^53, so doubles hold them. */
final class Row {
    final double[] numbers;
    final @Nullable String[] texts;
    int site;

    /** The watermark that judged it and, if that had passed its stamp, whether that was the cluster's doing. */
    long watermark;

    boolean sentOnTime;

    Row(int fields) {
        numbers = new double[fields];
        texts = new String[fields];
    }
}
