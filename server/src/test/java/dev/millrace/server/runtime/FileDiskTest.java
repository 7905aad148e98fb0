package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.Bytes;
import dev.millrace.testkit.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
    @TempDir
    Path folder;

    @Test
    void readsBackPartsOfEverySizeAfterReopening() throws IOException {
        byte[] all = new byte[3_000_000];
        new Random(1).nextBytes(all);
        Bytes bytes = Bytes.of(all);
        try (FileDisk disk = FileDisk.lock(folder);
                Disk.File file = disk.open("a/b/log")) {
            file.append(bytes.slice(0, 5), Bytes.EMPTY, bytes.slice(5, 700_000), bytes.slice(700_005, 3));
            file.append(bytes.slice(700_008, all.length - 700_008));
            file.sync();
        }
        try (FileDisk disk = FileDisk.lock(folder);
                Disk.File file = disk.open("a/b/log")) {
            file.syncAfresh(7);
            assertThat(file.size()).isEqualTo(all.length);
            assertThat(Bytes.of(file.read(3, 1_000_000))).isEqualTo(bytes.slice(3, 1_000_000));
            assertThat(Bytes.of(file.read(0, Integer.MAX_VALUE))).isEqualTo(bytes);
            assertThat(file.read(all.length + 9, 4)).isEmpty();
        }
    }

    @Test
    void aFileThatWasGivenBackItsOldTimeIsACopyUntilItIsWritten() throws IOException {
        try (FileDisk disk = FileDisk.lock(folder);
                Disk.File file = disk.open("log")) {
            file.append(Bytes.of(new byte[1]));
            file.sync();
            assertThat(disk.isCopy("log")).isFalse();

            Files.setLastModifiedTime(folder.resolve("log"), FileTime.fromMillis(1_000_000_000_000L));
            assertThat(disk.isCopy("log")).isTrue();

            file.append(Bytes.of(new byte[1]));
            assertThat(disk.isCopy("log")).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp -r data backup; rm -r data; cp -r backup data",
                "cp -a data backup; rm -r data/*; cp -r backup/* data",
                "cp -a data backup; cp -r backup/. data",
                "cp -r data backup; rm -r data; mv backup data",
                "cp -r data backup; rm -r data; cp -a backup data",
                "cp -a data backup; rm -r data/a; cp -r backup/a data",
                "cp -r data backup; find backup -type f -empty -delete; rm -r data; mv backup data",
                "sleep 0.1; mv data old; cp -a old data; rm -r data; mv old data",
                "tar cf backup data; rm -r data; tar xmf backup"
            })
    void aFolderThatWasCopiedWithNewTimesIsACopyUntilItIsMarkedAgain(String restore) throws Exception {
        Path root = markedFolderAfter(restore);

        try (FileDisk disk = FileDisk.lock(root);
                Disk.File log = disk.open("a/log")) {
            log.append(Bytes.of(new byte[1]));
            disk.open("other").close();
            assertThat(disk.isCopy("a/log")).isTrue();
            disk.markAsOriginal("a");
            assertThat(disk.isCopy("a/log")).isFalse();
            assertThat(disk.list("a")).containsExactly("log");
        }
    }

    @Test
    void soIsOneFromARunningNodeThatWasPutBackByAToolThatSkipsUnchangedFiles() throws Exception {
        Path root = folder.resolve("data");
        try (FileDisk disk = FileDisk.lock(root);
                Disk.File log = disk.open("a/log")) {
            disk.markAsOriginal("a");
            run("mkdir backup; cp -p data/a/log data/a/written* backup");
            log.append(Bytes.of(new byte[1]));
        }
        run("cd backup; for f in *; do test $(wc -c <$f) = $(wc -c <../data/a/$f) || cp $f ../data/a; done");
        try (FileDisk disk = FileDisk.lock(root)) {
            assertThat(disk.isCopy("a/log")).isTrue();
        }
    }

    /** Closing the folder would change the witness too, so it is asked as a crash would leave it. */
    @Test
    void soIsOneFromJustBeforeItsNodesLastSync() throws Exception {
        try (FileDisk disk = FileDisk.lock(folder.resolve("data"));
                Disk.File log = disk.open("a/log")) {
            disk.markAsOriginal("a");
            run("cp -a data/a backup");
            log.append(Bytes.of(new byte[1]));
            log.sync();
            run("cd backup; for f in *; do cmp -s $f ../data/a/$f || cp $f ../data/a; done");
            assertThat(disk.isCopy("a/log")).as("the copy shows").isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "truncate -s +1 written*",
                "truncate -s +1 written*; touch -r witness.draft written*",
                "truncate -s +1 written*; touch -r witness.draft written*; truncate -s +1 witness.draft"
            })
    void aCrashAtAnyStepOfLengtheningLeavesNoCopyButACopyOfThatIsOne(String steps) throws Exception {
        Path root = markedFolderAfter("cd data/a; " + steps + "; cp -r .. ../../copy");
        assertThat(runIn(root)).as("the original").isFalse();
        try (FileDisk disk = FileDisk.lock(folder.resolve("copy"))) {
            assertThat(CopySigns.hasNewTimes(folder.resolve("copy/a"))).isTrue();
            assertThat(disk.isCopy("a/log")).isTrue();
        }
    }

    @Test
    void soIsAnOriginalWhoseNodeHasGoneOnInAnotherFolder() throws Exception {
        Path root = markedFolderAfter("cp -a data newer");
        runIn(folder.resolve("newer"));
        assertThat(runIn(root)).as("the older folder shows").isTrue();
        assertThat(runIn(root)).isFalse();
    }

    @Test
    void soIsThatOtherOnceTheNodeHasGoneBack() throws Exception {
        Path root = markedFolderAfter("cp -a data newer");
        runIn(folder.resolve("newer"));
        runIn(root);
        assertThat(runIn(folder.resolve("newer"))).as("the older folder shows").isTrue();
    }

    @Test
    void butNotAnotherFolderThatHasTakenItsPlace() throws Exception {
        Path root = markedFolderAfter("mv data newer");
        runIn(root);
        runIn(folder.resolve("newer"));
        assertThat(runIn(root)).isFalse();
    }

    @Test
    void soIsOneInAFolderThatWasRenamedSinceItsLastUse() throws Exception {
        Path root = folder.resolve("site/grid/data");
        runIn(root);
        run("touch -d 2020-01-01 site");
        assertThat(runIn(root)).isFalse();
        run("mv site old; cp -a old site");
        runIn(root);
        run("rm -r site; mv old site; touch site/new");
        assertThat(runIn(root)).as("the older folder shows").isTrue();
        assertThat(runIn(root)).isFalse();
    }

    /** Whether the folder was found to be a copy. */
    private static boolean runIn(Path root) throws IOException {
        try (FileDisk disk = FileDisk.lock(root);
                Disk.File log = disk.open("a/log")) {
            boolean isCopy = disk.isCopy("a/log");
            disk.markAsOriginal("a");
            log.append(Bytes.of(new byte[1]));
            return isCopy;
        }
    }

    @KnownBug(value = "L51", shows = "taken for a copy")
    @Test
    void aFolderWhoseModesWereChangedIsNoCopy() throws Exception {
        try (FileDisk disk = FileDisk.lock(markedFolderAfter("sleep 0.1; chmod -R go-rwx data"))) {
            assertThat(disk.isCopy("a/log")).as("taken for a copy").isFalse();
        }
    }

    private Path markedFolderAfter(String commands) throws Exception {
        Path root = folder.resolve("data");
        try (FileDisk disk = FileDisk.lock(root)) {
            disk.markAsOriginal("a");
            disk.open("a/log").close();
            assertThat(disk.isCopy("a/log")).isFalse();
        }
        run(commands);
        return root;
    }

    private void run(String commands) throws Exception {
        Process shell = new ProcessBuilder("sh", "-ec", commands)
                .directory(folder.toFile())
                .start();
        assertThat(shell.waitFor()).isZero();
    }

    @Test
    void theFoldersThatItMakesAreItsOwnersAlone() throws IOException {
        Path root = folder.resolve("data");
        try (FileDisk disk = FileDisk.lock(root)) {
            disk.open("a/log").close();
        }
        for (Path made : List.of(root, root.resolve("a"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(made)))
                    .isEqualTo("rwx------");
        }
    }

    @Test
    void runsThatPassTheCacheJoinUpWithThoseThatDoNot() throws IOException {
        Random random = new Random(1);
        byte[] all = new byte[8_000_000];
        random.nextBytes(all);
        Bytes bytes = Bytes.of(all);
        int end = 0;
        try (FileDisk disk = FileDisk.lock(folder);
                Disk.File file = disk.open("log")) {
            for (int length : new int[] {1 << 20, 7, 300_000, 5_000_001, 4095, 1 << 19, 400_000}) {
                int first = random.nextInt(length);
                file.appendUncached(bytes.slice(end, first), Bytes.EMPTY, bytes.slice(end + first, length - first));
                end += length;
                assertThat(file.size()).isEqualTo(end);
                assertThat(Bytes.of(file.read(0, end))).isEqualTo(bytes.slice(0, end));
            }
            file.sync();
        }
        assertThat(Bytes.of(Files.readAllBytes(folder.resolve("log")))).isEqualTo(bytes.slice(0, end));
    }

    @Test
    void appendsAtTheCutAfterTruncating() throws IOException {
        try (FileDisk disk = FileDisk.lock(folder);
                Disk.File file = disk.open("log")) {
            file.append(Bytes.of(new byte[] {1, 2, 3, 4}));
            file.truncate(2);
            file.append(Bytes.of(new byte[] {9}));
            assertThat(file.read(0, 10)).containsExactly(1, 2, 9);
        }
    }

    @Test
    void listsRenamesAndDeletes() throws IOException {
        try (FileDisk disk = FileDisk.lock(folder)) {
            for (String path : List.of("f/b", "f/c", "f/a", "top")) {
                disk.open(path).close();
            }
            disk.rename("f/c", "f/a");
            disk.rename("f/b", "g/moved");
            disk.delete("top");
            disk.delete("never/there");
            assertThat(disk.list("f")).containsExactly("a");
            assertThat(disk.list("g")).containsExactly("moved");
            assertThat(disk.list("")).isEmpty();
            assertThat(disk.list("missing")).isEmpty();
            assertThat(disk.freeBytes()).isPositive();
            assertThatThrownBy(() -> disk.rename("f/b", "f/d"))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("f/b");
        }
    }

    @Test
    void refusesAFolderThatIsInUseOrUnwritable() throws IOException {
        try (FileDisk disk = FileDisk.lock(folder)) {
            disk.open("file").close();
            assertThatThrownBy(() -> FileDisk.lock(folder))
                    .isInstanceOf(StartFailure.class)
                    .hasMessageContaining("another node");
            assertThatThrownBy(() -> FileDisk.lock(folder.resolve("file/data")))
                    .isInstanceOf(StartFailure.class)
                    .hasMessageContaining("cannot write");
        }
    }
}
