package dev.millrace.records.text;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.millrace.records.text.LineScanner.Kind;
import dev.millrace.records.text.LineScanner.Pair;
import dev.millrace.records.text.LineScanner.Span;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Gives each point of a body 128 bits that say which point it is. They come from its text and not from its row, which
 * lacks ignored tags and anything finer than a millisecond, and which changes with the schema.
 *
 * <p>The parts' hashes are summed, so their order means nothing. Voters store the result: a change to how it is made
 * lets every retry across that upgrade count twice.
 */
final class PointFingerprints {
    private static final Hasher128 MEASUREMENT = Hashing.xxh3_128(1);
    private static final Hasher128 TAG = Hashing.xxh3_128(2);
    private static final Hasher128 FIELD = Hashing.xxh3_128(3);
    private static final Hasher128 TRUE_FIELD = Hashing.xxh3_128(4);
    private static final Hasher128 FALSE_FIELD = Hashing.xxh3_128(5);
    private static final Hasher128 STAMP = Hashing.xxh3_128(6);
    private static final Hasher128 REJECTED = Hashing.xxh3_128(7);
    private static final Hasher128 POINT = Hashing.xxh3_128(8);

    /** A double holds any number of so many digits. */
    private static final MathContext EXACT_DIGITS = new MathContext(15);

    private static final int MOST_NUMBER_CHARS = 400;
    private static final Pattern NUMBER =
            Pattern.compile("[+-]?(\\d+[iu]|(\\d+(\\.\\d*)?|\\.\\d+)([eE][+-]?\\d{1,3})?)");

    private final LineScanner line;
    private final UUID delivery;
    private final int bodyStart;
    private final int scale;
    private final int secondsInUnit;

    /** Of a stamp as it is written. Minutes and hours are no power of ten, and get scales that no stamp can reach. */
    private final int writtenScale;

    private boolean hasRespelt;
    private final ByteBuffer summed = ByteBuffer.allocate(3 * Long.BYTES);
    private long high;
    private long low;
    private long tagsHash;

    PointFingerprints(LineScanner line, LineProtocol.Delivery delivery) {
        this.line = line;
        this.delivery = delivery.id();
        bodyStart = delivery.body().offset();
        Precision precision = delivery.precision();
        // The power of ten of a unit in nanoseconds, once minutes and hours are counted in seconds.
        scale = switch (precision) {
            case NANOSECONDS -> 0;
            case MICROSECONDS -> 3;
            case MILLISECONDS -> 6;
            case SECONDS, MINUTES, HOURS -> 9;
        };
        secondsInUnit = precision == Precision.HOURS ? 3600 : precision == Precision.MINUTES ? 60 : 1;
        writtenScale = precision == Precision.HOURS ? 1 << 30 : precision == Precision.MINUTES ? 1 << 29 : scale;
    }

    /** Of the point that was last read, which has a stamp and became a row. Returns whether any part of it was spelt otherwise. */
    boolean addStamped(ByteWriter out) {
        hasRespelt = secondsInUnit != 1;
        addStamped(true, out);
        return hasRespelt;
    }

    /** As release 0.2.0 knew that point. */
    void addAsWritten(ByteWriter out) {
        addStamped(false, out);
    }

    private void addStamped(boolean respells, ByteWriter out) {
        sumParts(respells);
        if (secondsInUnit == 1 || !respells) {
            int digitsEnd = beforeZeros(line.stamp);
            sum(STAMP, line.stamp.start, digitsEnd);
            finish(writtenScale + line.stamp.end - digitsEnd, out);
        } else {
            BigDecimal seconds = new BigDecimal(line.name(line.stamp))
                    .multiply(BigDecimal.valueOf(secondsInUnit))
                    .stripTrailingZeros();
            sum(STAMP, seconds.unscaledValue().toString());
            finish(scale - seconds.scale(), out);
        }
    }

    /** A rejected point is known by its whole text, and so is never taken for the row that it may become later. */
    void addRejected(Bytes text, boolean isStamped, ByteWriter out) {
        sum(REJECTED, text.offset(), text.offset() + text.length());
        if (isStamped) {
            finish(writtenScale, out);
        } else {
            finishInDelivery(text.offset(), out);
        }
    }

    /** Of the point that was last read, which has no stamp and became a row. */
    void addUnstamped(ByteWriter out) {
        sumParts(true);
        finishInDelivery(line.measurement.start, out);
    }

    /** Of the point that was last added as a row. */
    long tagsHash() {
        return tagsHash;
    }

    /** It matches no other line, but the same delivery can be passed on twice and count once. */
    private void finishInDelivery(int lineStart, ByteWriter out) {
        high += delivery.getMostSignificantBits();
        low += delivery.getLeastSignificantBits();
        finish(lineStart - bodyStart, out);
    }

    private void sumParts(boolean respells) {
        for (int index = 0; index < line.pairCount(); index++) {
            Pair pair = line.pair(index);
            if (pair.kind != Kind.TAG && (index == 0 || line.pair(index - 1).kind == Kind.TAG)) {
                tagsHash = low;
            }
            sum(pair, respells);
        }
        sum(MEASUREMENT, line.measurement.start, line.measurement.end);
    }

    private void sum(Pair pair, boolean respells) {
        Span value = pair.value;
        if (pair.kind != Kind.BARE) {
            // A string's opening quote is in the span, so "1" is not 1.
            sum(pair.kind == Kind.TAG ? TAG : FIELD, pair.key.start, value.end);
        } else if (spells(value, "true")) {
            sum(TRUE_FIELD, pair.key.start, pair.key.end);
        } else if (spells(value, "false")) {
            sum(FALSE_FIELD, pair.key.start, pair.key.end);
        } else if (!respells || isPlain(value.start, value.end)) {
            sum(FIELD, pair.key.start, significantEnd(value));
        } else if (isPlainInteger(value)) {
            hasRespelt = true;
            sum(FIELD, pair.key.start, value.end - 1);
        } else {
            String key =
                    new String(line.bytes, pair.key.start, value.start - pair.key.start, StandardCharsets.ISO_8859_1);
            hasRespelt = true;
            sum(FIELD, key + plainly(line.name(value)));
        }
    }

    /** Whether it is a few digits with at most a point, and no needless sign or zero before them. */
    private boolean isPlain(int start, int end) {
        int first = start + (line.bytes[start] == '-' ? 1 : 0);
        boolean isZero = true;
        for (int at = first; at < end; at++) {
            byte next = line.bytes[at];
            if (next != '.' && (next < '0' || next > '9')) {
                return false;
            }
            isZero &= next == '.' || next == '0';
        }
        return first < end
                && end - first <= EXACT_DIGITS.getPrecision()
                && !(isZero && first > start)
                && line.bytes[first] != '.'
                && (line.bytes[first] != '0' || first + 1 == end || line.bytes[first + 1] == '.');
    }

    /** Such as 17i, which collectors write in most points, and which {@link #plainly} is slow to make 17 of. */
    private boolean isPlainInteger(Span number) {
        int suffix = number.end - 1;
        for (int at = number.start; at < suffix; at++) {
            if (line.bytes[at] == '.') {
                return false;
            }
        }
        return (line.bytes[suffix] == 'i' || line.bytes[suffix] == 'u') && isPlain(number.start, suffix);
    }

    /** One spelling for each number. A fraction is the double that it is read as, and a long's digits are all kept. */
    private static String plainly(String written) {
        if (written.length() > MOST_NUMBER_CHARS || !NUMBER.matcher(written).matches()) {
            return written; // A field that is ignored need not be a number.
        }
        BigDecimal number = new BigDecimal(written.replaceFirst("[iu]$", "")).stripTrailingZeros();
        double nearest = number.doubleValue();
        if ((number.scale() > 0 || Math.abs(nearest) > 0x1p64) && Double.isFinite(nearest)) {
            BigDecimal exact = new BigDecimal(nearest);
            BigDecimal brief = exact.round(EXACT_DIGITS);
            number = (brief.doubleValue() == nearest ? brief : exact).stripTrailingZeros();
        }
        return number.toPlainString();
    }

    private boolean spells(Span value, String word) {
        return Character.toLowerCase((char) line.bytes[value.start]) == word.charAt(0)
                && (value.end - value.start == 1 || line.name(value).equalsIgnoreCase(word));
    }

    /** Where 2.50 and 2.0 end once they are written as 2.5 and 2. */
    private int significantEnd(Span number) {
        int end = beforeZeros(number);
        int at = end - 1;
        while (at >= number.start && line.bytes[at] >= '0' && line.bytes[at] <= '9') {
            at--;
        }
        if (at < number.start || line.bytes[at] != '.') {
            return number.end;
        }
        return at == end - 1 ? at : end;
    }

    private int beforeZeros(Span span) {
        int end = span.end;
        while (end > span.start && line.bytes[end - 1] == '0') {
            end--;
        }
        return end;
    }

    private void sum(Hasher128 hasher, int from, int to) {
        sum(hasher.hashBytesTo128Bits(line.bytes, from, to - from));
    }

    private void sum(Hasher128 hasher, String bytes) {
        sum(hasher.hashBytesTo128Bits(bytes.getBytes(StandardCharsets.ISO_8859_1)));
    }

    private void sum(HashValue128 hash) {
        high += hash.getMostSignificantBits();
        low += hash.getLeastSignificantBits();
    }

    /** Hashes the sum again, so that the sum of a request's fingerprints tells which parts went with which. */
    private void finish(long qualifier, ByteWriter out) {
        summed.clear().putLong(high).putLong(low).putLong(qualifier);
        HashValue128 hash = POINT.hashBytesTo128Bits(summed.array());
        out.putLong(hash.getMostSignificantBits()).putLong(hash.getLeastSignificantBits());
        high = 0;
        low = 0;
    }
}
