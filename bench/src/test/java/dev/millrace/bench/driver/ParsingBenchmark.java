package dev.millrace.bench.driver;

import com.sun.management.ThreadMXBean;
import dev.millrace.bench.mix.Mixes;
import dev.millrace.bench.subject.MixSubject;
import dev.millrace.bench.subject.StormSubject;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Workload;
import dev.millrace.records.Schema;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;

/** Times what a node does to a body, for the storm and some mixes, in each format. The command is in docs/benchmark.md. */
public final class ParsingBenchmark {
    private static final Workload WORKLOAD = Workload.of(1, new Load(1000, 0, 1000, 40, 20, 100));
    private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int RECORDS = 400_000;
    private static final int ROUNDS = 6;

    private ParsingBenchmark() {}

    public static void main(String[] args) {
        measure("storm", new StormSubject(WORKLOAD), 20_000);
        measure("storm", new StormSubject(WORKLOAD), 100);
        for (String name : List.of("topics", "web", "payments")) {
            measure(name, new MixSubject(Mixes.named(name, 1), WORKLOAD.generator(), 1, 0), 4000);
        }
    }

    private static void measure(String name, Subject subject, int rows) {
        Schema schema = BodyEncoderTest.schemaOf(subject);
        StringBuilder line = new StringBuilder("%-8s %6d rows".formatted(name, rows));
        for (RecordFormat format : RecordFormat.values()) {
            BodyEncoder encoder = new BodyEncoder(WORKLOAD.generator(), subject, format);
            List<Bytes> bodies = IntStream.range(0, RECORDS / rows)
                    .mapToObj(number -> encoder.encode(new Request(17, number, 0, 0, rows), 0))
                    .toList();
            long leastNanos = Long.MAX_VALUE;
            long bytes = 0;
            for (int round = 0; round < ROUNDS; round++) {
                long began = THREAD.getCurrentThreadCpuTime();
                bytes = -THREAD.getCurrentThreadAllocatedBytes();
                bodies.forEach(body -> format.parse(schema, body));
                bytes += THREAD.getCurrentThreadAllocatedBytes();
                leastNanos = Math.min(leastNanos, THREAD.getCurrentThreadCpuTime() - began);
            }
            line.append("; %s %5.1f ns, %4d B".formatted(format, (double) leastNanos / RECORDS, bytes / RECORDS));
        }
        System.out.println(line);
    }
}
