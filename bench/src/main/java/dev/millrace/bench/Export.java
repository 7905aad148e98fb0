package dev.millrace.bench;

import dev.millrace.bench.driver.BodyEncoder;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.bench.workload.Workload;
import dev.millrace.records.text.RecordFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Writes a mix to plain files, so that the engine alone, or another system, can run it. */
public final class Export {
    private static final String STREAM = "s";

    private Export() {}

    /** The records are the storm's first, in the order in which they fall due. */
    public static void write(Settings settings, int records, Path folder) throws IOException {
        Workload workload = settings.workload();
        Subject subject = settings.subject(workload);
        Files.createDirectories(folder);
        Files.writeString(folder.resolve("columns.sql"), subject.streamDefinition());
        Files.write(folder.resolve("tables.sql"), subject.tableStatements(STREAM));
        Files.write(
                folder.resolve("queries.sql"),
                subject.standing(settings.queries()).stream()
                        .map(query -> query.definition(STREAM))
                        .toList());
        BodyEncoder encoder = new BodyEncoder(workload.generator(), subject, RecordFormat.NDJSON);
        Schedule schedule = workload.schedule();
        List<Request> requests = new ArrayList<>();
        for (int producer = 0; producer < settings.load().producers(); producer++) {
            for (long beat = 0; beat < schedule.beats(producer); beat++) {
                requests.addAll(schedule.requests(producer, beat));
            }
        }
        requests.removeIf(request -> request.dueMs() < settings.load().warmupMs());
        requests.sort(Comparator.comparingLong(Request::dueMs));
        long startedAt = System.currentTimeMillis();
        try (OutputStream out = Files.newOutputStream(folder.resolve("records.ndjson"))) {
            for (int index = 0, written = 0; index < requests.size() && written < records; index++) {
                out.write(encoder.encode(requests.get(index), startedAt).toArray());
                written += requests.get(index).rows();
            }
        }
    }
}
