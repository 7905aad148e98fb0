package dev.millrace.fuzz;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a parser damaged copies of sound input. It must take each or refuse it, with no other exception, and without
 * allocating out of proportion. A failure names its seed. {@code -Dfuzz.times=100} runs a hundred times as many.
 *
 * <pre>{@code
 * Fuzzer.refusing(MillraceException.class).run(10_000, random -> new Fuzzer.Case(soundLine(random), Lines::parse));
 * }</pre>
 *
 * @param refusal what the parser throws for bad input
 * @param spareBytes what it may allocate beyond {@link #BYTES_PER_INPUT_BYTE}
 */
public record Fuzzer(Class<? extends Exception> refusal, long spareBytes) {
    private static final int BYTES_PER_INPUT_BYTE = 1000;
    private static final long USUAL_SPARE_BYTES = 4 << 20;
    private static final int SHOWN_BYTES = 200;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** Parses the input. It may also assert things about what it gets. */
    public interface Parser {
        void parse(byte[] input) throws Exception;
    }

    /** An input that the parser takes. */
    public record Case(byte[] sound, Parser parser) {}

    public static Fuzzer refusing(Class<? extends Exception> refusal) {
        return new Fuzzer(refusal, USUAL_SPARE_BYTES);
    }

    public Fuzzer allowing(long bytes) {
        return new Fuzzer(refusal, bytes);
    }

    /** Gives the share of damaged inputs that were taken. Nearly all or nearly none fails, as the run then shows little. */
    public double run(int seeds, Function<SplittableRandom, Case> cases) {
        long count = seeds * Long.getLong("fuzz.times", 1);
        long taken = 0;
        for (long seed = 0; seed < count; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Case next = cases.apply(random);
            // This also loads the parser's classes, which would otherwise count as its allocation.
            if (!takes(next.parser(), next.sound().clone(), seed)) {
                throw failure("sound input was refused", seed, next.sound(), null);
            }
            taken += takesFrugally(next.parser(), Damage.to(next.sound(), random), seed) ? 1 : 0;
        }
        if (Math.min(taken, count - taken) < count / 100) {
            throw new AssertionError(taken + " of " + count + " damaged inputs were taken");
        }
        return (double) taken / count;
    }

    private boolean takesFrugally(Parser parser, byte[] input, long seed) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        boolean taken = takes(parser, input, seed);
        long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
        if (allocated > spareBytes + (long) BYTES_PER_INPUT_BYTE * input.length) {
            throw failure(allocated + " bytes were allocated", seed, input, null);
        }
        return taken;
    }

    private boolean takes(Parser parser, byte[] input, long seed) {
        try {
            parser.parse(input);
            return true;
        } catch (Exception | AssertionError | StackOverflowError thrown) {
            if (refusal.isInstance(thrown)) {
                return false;
            }
            throw failure("the parser threw " + thrown, seed, input, thrown);
        }
    }

    private static AssertionError failure(String what, long seed, byte[] input, @Nullable Throwable cause) {
        String start = HexFormat.of().formatHex(input, 0, Math.min(input.length, SHOWN_BYTES));
        return new AssertionError("seed " + seed + ": " + what + ", on " + input.length + " bytes: " + start, cause);
    }
}
