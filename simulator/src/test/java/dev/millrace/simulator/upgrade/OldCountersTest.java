package dev.millrace.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.DiskArchive;
import dev.millrace.simulator.world.World;
import dev.millrace.testkit.KnownBug;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class OldCountersTest {
    @Test
    void anIncreaseFromBeforeCheckedStepsMarksADipAJumpAndAReset() throws IOException {
        checkMarks(step -> new ProducerNumber("logger", step));
    }

    @KnownBug(value = "XZ16", shows = "[true, true, true, true, true, true, true]")
    @Test
    void andNoOtherWindowIfItsProducerHasNoId() throws IOException {
        checkMarks(step -> null);
    }

    private static void checkMarks(IntFunction<@Nullable ProducerNumber> numbers) throws IOException {
        World world = new World(2);
        DiskArchive.read(Path.of("src/test/resources/kept/0.3.0/disks.zip"), world);
        Site site = new Site(world, Story.STOP_SECOND + 2);
        site.await(site.as(Site.ADMIN).finalizeUpgrade());
        long day = 86_400_000;
        long from = (site.await(site.as(Site.ADMIN).keptResults(Name.unquoted("steps")))
                                        .through()
                                / day
                        + 1)
                * day;

        int[] levels = {900, 910, 920, 890, 950, 9000, 9010, 1, 11, 21};
        for (int step = 0; step < 4 * levels.length; step++) {
            String row = "{\"meter_id\":900,\"ts\":%d,\"kw\":%d}"
                    .formatted(from + step * day / 4 + 1, levels[step / 4] + step % 4);
            site.await(site.as(Site.ADMIN)
                    .ingest(
                            "history",
                            RecordFormat.NDJSON,
                            Bytes.of(row.getBytes(StandardCharsets.UTF_8)),
                            numbers.apply(step)));
        }
        world.runFor(10_000);

        assertThat(site.read(List.of(new Cursor("steps", from + 2 * day))).stream()
                        .flatMap(line ->
                                line instanceof ResultLine.Window window ? Stream.of(window.gap()) : Stream.empty()))
                .containsExactly(false, true, false, true, false, true, false);
    }
}
