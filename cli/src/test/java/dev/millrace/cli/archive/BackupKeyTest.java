package dev.millrace.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.sql.plan.SinkTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupKeyTest {
    private static final SinkTarget TARGET =
            new SinkTarget(SinkTarget.Format.JSON, "http://127.0.0.1/sesame", "Bearer sesame");

    private final StringWriter said = new StringWriter();

    @TempDir
    Path dir;

    @Test
    void onlyTheKeyThatItMakesUnlocksASecret() throws IOException {
        SinkTarget locked = keyAt("state/key").lock(TARGET);
        assertThat(locked.url() + locked.authorization()).doesNotContain("sesame");
        assertThat(said.toString()).contains("the new key");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve("state/key"))))
                .isEqualTo("rw-------");

        assertThat(keyAt("state/key").lock(TARGET)).isNotEqualTo(locked);
        assertThat(keyAt("state/key").unlock(locked)).contains(TARGET);
        assertThat(keyAt("state/key").unlock(keyAt("other").lock(TARGET))).isEmpty();
        assertThat(keyAt("missing").unlockOrHide(locked)).isEqualTo(TARGET.withoutSecrets());
    }

    @Test
    void whereNoKeyCanBeMadeTheSecretIsLeftOutAndThatIsSaid() throws IOException {
        Files.createFile(dir.resolve("file"));
        BackupKey key = keyAt("file/key");
        assertThat(key.unlockOrHide(key.lock(TARGET))).isEqualTo(TARGET.withoutSecrets());
        assertThat(said.toString()).contains("is left out").doesNotContain("sesame");
    }

    private BackupKey keyAt(String path) {
        return new BackupKey(dir.resolve(path), new PrintWriter(said));
    }
}
