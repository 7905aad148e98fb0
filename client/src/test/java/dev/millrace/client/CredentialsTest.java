package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class CredentialsTest {
    private final ClientOptions options = ClientOptions.DEFAULTS.withCredentials(new Credentials("sesame", null));

    /** Making a client opens no connection. */
    @Test
    void aTokenGoesInTheClearOnlyToThisMachine() {
        MillraceClient.connect(List.of(URI.create("http://127.0.0.1:7400")), options)
                .close();
        assertThatThrownBy(() -> MillraceClient.connect(List.of(URI.create("http://node.invalid:7400")), options))
                .hasMessageContaining("use https://");
    }

    @Test
    void aTokenIsNeverPrintedAndCannotAddAHeader() {
        assertThat(options.toString()).doesNotContain("sesame");
        assertThatThrownBy(() -> new Credentials("a\r\nX: y", null)).hasMessageContaining("one word");
    }
}
