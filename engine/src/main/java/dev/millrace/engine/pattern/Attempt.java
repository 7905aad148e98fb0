package dev.millrace.engine.pattern;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;

/** One way in which a match that began at some row may still go on, or has ended. Positions count the rows of its {@link Track}. */
final class Attempt {
    static final long NOWHERE = -1;

    private static final int OWN_BYTES = 80;
    private static final int BYTES_BESIDE_A_TALLY = 56;

    final int instruction;

    /** The position and the time of its first row, and how far back that row's lags reach. */
    final long start;

    final long startTime;
    final long reach;

    /** The position of the row that AFTER MATCH SKIP goes on from, as far as that is known. */
    final long resume;

    final Bytes[] tallies;

    Attempt(int instruction, long start, long startTime, long reach, long resume, Bytes[] tallies) {
        this.instruction = instruction;
        this.start = start;
        this.startTime = startTime;
        this.reach = reach;
        this.resume = resume;
        this.tallies = tallies;
    }

    static Attempt read(ByteReader in) {
        Bytes[] tallies = new Bytes[in.getCount()];
        Arrays.setAll(tallies, tally -> Bytes.of(in.getBytes().toArray()));
        return new Attempt(
                Math.toIntExact(in.getUnsigned()),
                in.getUnsigned(),
                in.getSigned(),
                in.getSigned(),
                in.getSigned(),
                tallies);
    }

    void write(ByteWriter out) {
        out.putUnsigned(tallies.length);
        Arrays.stream(tallies).forEach(out::putBytes);
        out.putUnsigned(instruction)
                .putUnsigned(start)
                .putSigned(startTime)
                .putSigned(reach)
                .putSigned(resume);
    }

    Attempt movedTo(int next, long newResume, Bytes[] newTallies) {
        return new Attempt(next, start, startTime, reach, newResume, newTallies);
    }

    boolean isDone() {
        return instruction == Program.DONE;
    }

    /** Tallies that several share count in each, as they would after a restore. */
    long retainedBytes() {
        long bytes = OWN_BYTES;
        for (Bytes tally : tallies) {
            bytes += BYTES_BESIDE_A_TALLY + tally.length();
        }
        return bytes;
    }
}
