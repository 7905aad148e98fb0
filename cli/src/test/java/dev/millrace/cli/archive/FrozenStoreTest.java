package dev.millrace.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cli.security.DirectHttp;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class FrozenStoreTest {
    @TempDir
    Path dir;

    @Test
    void anUploadToAServerThatReadsNothingFails() throws IOException {
        try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            HttpURLConnection call =
                    new DirectHttp(null, null).open(URI.create("http://127.0.0.1:" + frozen.getLocalPort()), 200);
            assertThatThrownBy(() -> DirectHttp.exchange(call, Bytes.of(new byte[64 << 20])))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("nothing has moved");
        }
    }

    @Test
    void anUploadThatWaitedForAFailingOneIsNotBegun() {
        AtomicInteger begun = new AtomicInteger();
        Thread backup = Thread.currentThread();
        Runnable failsOnceAnotherWaits = () -> {
            begun.incrementAndGet();
            while (begun.get() < Workers.AT_ONCE || backup.getState() != Thread.State.WAITING) {
                LockSupport.parkNanos(1_000_000);
            }
            throw new IllegalStateException("does not answer");
        };
        try (Workers workers = new Workers()) {
            for (int job = 0; job < Workers.AT_ONCE; job++) {
                workers.begin(failsOnceAnotherWaits);
            }
            assertThatThrownBy(() -> workers.begin(begun::incrementAndGet)).hasMessage("does not answer");
        }
        assertThat(begun).hasValue(Workers.AT_ONCE);
    }

    /** A pipe with no writer stands for a mount that has frozen. */
    @Test
    void soDoesAReadOfAFolderThatDoesNotAnswerAndAllThatFollows() throws Exception {
        Path pipe = dir.resolve("manifest");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (ArchiveStore store = new WatchedStore(dir.toString(), 2000, () -> new FolderStore(dir))) {
            assertThatThrownBy(() -> store.get("manifest"))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining(dir + " does not answer");
            assertThatThrownBy(() -> store.put("later", Bytes.EMPTY)).hasMessageContaining("does not answer");
        }
        Files.newOutputStream(pipe).close();
        assertThat(dir.resolve("later")).doesNotExist();
    }
}
