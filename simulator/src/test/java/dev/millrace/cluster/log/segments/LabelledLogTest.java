package dev.millrace.cluster.log.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelledLogTest {
    private static final int RECORDS = 50;
    private static final int RECORDS_IN_SEGMENT = 8;

    private final Machine machine = new World(5).machine("a");
    private final Disk disk = machine.start().disk();
    private int damageReports;
    private Executor upkeep = Runnable::run;
    private LabelledLog archive = open();

    @BeforeEach
    void fill() {
        for (int number = 0; number < RECORDS; number++) {
            archive.append(new Label(List.of(new Label.Span(0, number, number)), number), contentOf(number));
            archive.commit();
            archive.sealIfFull();
            if (number % RECORDS_IN_SEGMENT == RECORDS_IN_SEGMENT - 1) {
                archive.sealIfFirst(label -> true);
            }
        }
    }

    @Test
    void findsEveryRecordAfterReopening() {
        archive = open();
        assertThat(readable()).hasSize(RECORDS);
        assertThat(damageReports).isZero();
    }

    @Test
    void aSearchBetweenTheOldAndNewRecordsOfSegmentsDoesNotReadThemAgain() {
        for (int round = 0; round < 8; round++) {
            for (int number : List.of(100 + round, 900 + round)) {
                archive.append(new Label(List.of(new Label.Span(0, number, number)), number), contentOf(number));
            }
            archive.commit();
            archive.sealIfFull();
            archive.sealIfFirst(label -> true);
        }
        List<LabelledLog.Entry> found = new ArrayList<>();
        archive.search(label -> label.overlaps(0, 107, 900), found::add);
        assertThat(found).hasSize(2);

        disk.list("archive").forEach(name -> machine.disk().makeUnreadable("archive/" + name));
        archive.search(label -> label.overlaps(0, 500, 500), found::add);
        assertThat(found).hasSize(2);
        assertThat(damageReports).isZero();
    }

    @Test
    void doesWithoutItsSummaries() {
        machine.disk().corrupt("archive/summaries");
        archive = open();
        assertThat(readable()).hasSize(RECORDS);
        assertThat(damageReports).isZero();
    }

    @Test
    void openingReadsNoSealedSegmentAndScrubbingReportsDamageOnce() {
        machine.disk().corrupt("archive/0000000002");
        archive = open();
        assertThat(damageReports).isZero();
        assertThat(archive.scrub(Integer.MAX_VALUE)).isTrue();
        assertThat(damageReports).isOne();
        assertThat(readable()).hasSizeGreaterThanOrEqualTo(RECORDS - 1);
        assertThat(damageReports).isOne();
    }

    @Test
    void noticesAMissingSegment() {
        disk.delete("archive/0000000002.log");
        archive = open();
        assertThat(damageReports).isOne();
        assertThat(readable()).hasSize(RECORDS - RECORDS_IN_SEGMENT);
    }

    @Test
    void deletesOnlyWholeSegmentsThatExpired() {
        archive.deleteSegments(label -> label.latestTime() < 20);
        archive = open();
        assertThat(readable())
                .containsExactlyElementsOf(IntStream.range(16, RECORDS).boxed().toList());
        assertThat(damageReports).isZero();
    }

    @Test
    void recordsThatAreWrittenAgainExpireWhenTheyWouldHave() {
        rewrite(archive.sealedSegments().get(0), label -> label.latestTime() % 2 == 0);
        archive = open();
        assertThat(readable()).startsWith(1, 3, 5, 7, 8).hasSize(RECORDS - 4);

        archive.deleteSegments(label -> label.latestTime() < 8);
        assertThat(readable()).startsWith(8).hasSize(RECORDS - 8);
        assertThat(damageReports).isZero();
    }

    @Test
    void aSearchFindsARecordThatMovesMeanwhile() {
        LabelledLog.Summary second = archive.sealedSegments().get(1);
        List<Bytes> found = new ArrayList<>();
        archive.search(label -> label.overlaps(0, 9, 9), entry -> {
            if (archive.sealedSegments().contains(second)) {
                rewrite(second, label -> label.latestTime() == 8);
            }
            Bytes content = archive.read(entry);
            return content == null || !found.add(content);
        });

        assertThat(found).containsExactly(contentOf(9));
        assertThat(damageReports).isZero();
    }

    @Test
    void damageThatIsMetInWritingAgainIsReported() {
        machine.disk().corrupt("archive/0000000002");
        rewrite(archive.sealedSegments().get(1), label -> false);

        assertThat(damageReports).isOne();
    }

    @Test
    void aRewriteThatIsCutShortLeavesNothingBehind() {
        LabelledLog.Rewrite rewrite =
                archive.beginRewrite(archive.sealedSegments().get(0));
        long before = machine.disk().usedBytes();
        assertThat(rewrite.step(1, label -> false)).isFalse();
        assertThat(machine.disk().usedBytes()).isGreaterThan(before);

        archive = open();

        assertThat(machine.disk().usedBytes()).isEqualTo(before);
        assertThat(readable()).hasSize(RECORDS);
        assertThat(damageReports).isZero();
    }

    @Test
    void norDoesOneWhoseSegmentExpires() {
        LabelledLog.Rewrite rewrite =
                archive.beginRewrite(archive.sealedSegments().get(0));
        rewrite.step(1, label -> false);
        archive.deleteSegments(label -> label.latestTime() < RECORDS_IN_SEGMENT);

        assertThat(rewrite.step(1, label -> false)).isTrue();
        assertThat(disk.list("archive")).noneMatch(name -> name.endsWith(".draft"));
        assertThat(readable()).hasSize(RECORDS - RECORDS_IN_SEGMENT);
        assertThat(damageReports).isZero();
    }

    @Test
    void theWriterSyncsOnceForACommitThatFillsASegmentAndForItsSealAndADeletion() {
        List<Runnable> left = new ArrayList<>();
        upkeep = left::add;
        int sealedBefore = archive.sealedSegments().size();
        long syncsBefore = machine.disk().syncCount("archive");
        fillSegment();
        archive.sealIfFull();
        archive.deleteSegments(label -> label.latestTime() < RECORDS_IN_SEGMENT);
        archive.deleteSegments(label -> label.latestTime() < 2 * RECORDS_IN_SEGMENT);
        assertThat(archive.sealedSegments()).hasSize(sealedBefore + 1 - 2);
        assertThat(machine.disk().syncCount("archive")).isEqualTo(syncsBefore + 1);

        int filesBefore = disk.list("archive").size();
        left.forEach(Runnable::run);
        assertThat(disk.list("archive")).hasSize(filesBefore - 2);
        archive = open();
        assertThat(readable()).hasSize(RECORDS - 2 * RECORDS_IN_SEGMENT);
        assertThat(damageReports).isZero();
    }

    @Test
    void findsARecordThatCameBetweenAFullSegmentsCommitAndItsSeal() {
        fillSegment();
        archive.append(new Label(List.of(new Label.Span(2, 0, 0)), 0), contentOf(7));
        archive.commit();
        archive.sealIfFull();
        archive = open();
        List<LabelledLog.Entry> found = new ArrayList<>();
        archive.search(label -> label.overlaps(2, 0, 0), found::add);
        assertThat(found).map(archive::read).containsExactly(contentOf(7));
        assertThat(readable()).hasSize(RECORDS);
        assertThat(damageReports).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void losesNothingIfItStopsWithUpkeepLeftUndone(int done) {
        List<Runnable> left = new ArrayList<>();
        upkeep = left::add;
        archive.sealIfFirst(label -> true);
        archive.deleteSegments(label -> label.latestTime() < RECORDS_IN_SEGMENT);
        rewrite(archive.sealedSegments().get(0), label -> false);
        assertThat(left).hasSize(3);
        left.subList(0, done).forEach(Runnable::run);

        archive = open();
        assertThat(readable())
                .containsAll(
                        IntStream.range(RECORDS_IN_SEGMENT, RECORDS).boxed().toList());
        assertThat(damageReports).isZero();
    }

    private void fillSegment() {
        for (int number = 0; !archive.isActiveFull(); number++) {
            archive.append(new Label(List.of(new Label.Span(1, number, number)), RECORDS), contentOf(number));
        }
        archive.commit();
    }

    /** One record at a time. */
    private void rewrite(LabelledLog.Summary segment, Predicate<Label> isUnwanted) {
        LabelledLog.Rewrite rewrite = archive.beginRewrite(segment);
        assertThat(IntStream.range(0, RECORDS_IN_SEGMENT).anyMatch(step -> rewrite.step(1, isUnwanted)))
                .isTrue();
    }

    private LabelledLog open() {
        return new LabelledLog(disk, "archive", task -> upkeep.execute(task), () -> damageReports++);
    }

    private List<Integer> readable() {
        List<Integer> found = new ArrayList<>();
        IntStream.range(0, RECORDS)
                .forEach(number -> archive.search(label -> label.overlaps(0, number, number), entry -> {
                    Bytes content = archive.read(entry);
                    if (content != null) {
                        assertThat(content).isEqualTo(contentOf(number));
                        found.add(number);
                    }
                    return true;
                }));
        return found;
    }

    private static Bytes contentOf(int number) {
        return new ByteWriter().putText("record " + number).view();
    }
}
