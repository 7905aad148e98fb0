package dev.millrace.engine.aggregate;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.math.BigInteger;

/** The exact value {@code units * 2^exponent}, which can hold any sum or product of doubles. */
record WideSum(BigInteger units, int exponent) {
    private static final int FRACTION_BITS = 52;

    private static final int LEAST_EXPONENT = Double.MIN_EXPONENT - FRACTION_BITS;

    /** Enough to round from: more than a double's 53 bits and a guard bit. */
    private static final int QUOTIENT_BITS = 56;

    static WideSum of(double value) {
        int exponent = value == 0 ? 0 : Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS;
        return new WideSum(BigInteger.valueOf((long) Math.scalb(value, -exponent)), exponent);
    }

    static WideSum ofInteger(long value) {
        return new WideSum(BigInteger.valueOf(value), 0);
    }

    static WideSum read(ByteReader in) {
        return new WideSum(new BigInteger(in.getBytes().toArray()), (int) in.getSigned());
    }

    void write(ByteWriter out) {
        out.putBytes(Bytes.of(units.toByteArray())).putSigned(exponent);
    }

    WideSum plus(WideSum other) {
        if (other.units.signum() == 0) {
            return this;
        }
        int common = Math.min(exponent, other.exponent);
        return new WideSum(
                units.shiftLeft(exponent - common).add(other.units.shiftLeft(other.exponent - common)), common);
    }

    WideSum minus(WideSum other) {
        return plus(new WideSum(other.units.negate(), other.exponent));
    }

    WideSum times(WideSum other) {
        return new WideSum(units.multiply(other.units), exponent + other.exponent);
    }

    /** The double that is nearest to this over a positive divisor, ties to even. It is infinite if none is. */
    double over(BigInteger divisor) {
        if (units.signum() == 0) {
            return 0;
        }
        BigInteger magnitude = units.abs();
        int scaled = Math.max(0, QUOTIENT_BITS + divisor.bitLength() - magnitude.bitLength());
        BigInteger[] division = magnitude.shiftLeft(scaled).divideAndRemainder(divisor);
        BigInteger quotient = division[0];
        int dropped = Math.max(quotient.bitLength() - (FRACTION_BITS + 1), LEAST_EXPONENT - (exponent - scaled));
        long kept = quotient.shiftRight(dropped).longValue();
        boolean moreBelowHalf = division[1].signum() != 0 || quotient.getLowestSetBit() < dropped - 1;
        boolean roundsUp = quotient.testBit(dropped - 1) && (moreBelowHalf || kept % 2 == 1);
        return units.signum() * Math.scalb((double) (roundsUp ? kept + 1 : kept), exponent - scaled + dropped);
    }
}
