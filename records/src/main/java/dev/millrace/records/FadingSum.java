package dev.millrace.records;

/** A sum that forgets old additions smoothly. Divided by its memory, it is their recent rate. */
public final class FadingSum {
    private final double memoryMs;
    private double sum;
    private long atMs;

    public FadingSum(double memoryMs) {
        this.memoryMs = memoryMs;
    }

    public double at(long nowMs) {
        if (sum > 0 && nowMs > atMs) {
            sum *= StrictMath.exp((atMs - nowMs) / memoryMs);
        }
        atMs = nowMs;
        return sum;
    }

    public double perMsAt(long nowMs) {
        return at(nowMs) / memoryMs;
    }

    public void add(double amount, long nowMs) {
        sum = at(nowMs) + amount;
    }

    /** Adds only what it takes to reach this much, so the sum follows peaks. */
    public void raiseTo(double amount, long nowMs) {
        sum = Math.max(at(nowMs), amount);
    }
}
