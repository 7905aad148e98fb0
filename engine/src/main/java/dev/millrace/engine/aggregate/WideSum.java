package dev.millrace.engine.aggregate;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.math.BigInteger;

/** The exact value {@code units * 2^exponent}, which can hold any sum of doubles. */
record WideSum(BigInteger units, int exponent) {
    private static final int FRACTION_BITS = 52;

    /** Enough to round from: more than a double's 53 bits and two guard bits, and still a positive long. */
    private static final int KEPT_BITS = 62;

    static WideSum of(double value) {
        int exponent = value == 0 ? 0 : Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS;
        return new WideSum(BigInteger.valueOf((long) Math.scalb(value, -exponent)), exponent);
    }

    static WideSum read(ByteReader in) {
        return new WideSum(new BigInteger(in.getBytes().toArray()), (int) in.getSigned());
    }

    void write(ByteWriter out) {
        out.putBytes(Bytes.of(units.toByteArray())).putSigned(exponent);
    }

    WideSum plus(WideSum other) {
        int common = Math.min(exponent, other.exponent);
        return new WideSum(
                units.shiftLeft(exponent - common).add(other.units.shiftLeft(other.exponent - common)), common);
    }

    /** The nearest double, ties to even. A subnormal sum of doubles is exact, so the scaling never rounds again. */
    double rounded() {
        BigInteger magnitude = units.abs();
        int dropped = Math.max(0, magnitude.bitLength() - KEPT_BITS);
        long inexact = dropped > 0 && magnitude.getLowestSetBit() < dropped ? 1 : 0;
        long kept = magnitude.shiftRight(dropped).longValue() | inexact;
        return units.signum() * Math.scalb((double) kept, exponent + dropped);
    }
}
