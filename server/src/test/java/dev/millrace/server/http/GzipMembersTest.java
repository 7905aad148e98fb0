package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class GzipMembersTest extends HttpFixture {
    @Test
    void aLaterMemberIsReadWholeOrTheBodyIsRefused() throws Exception {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        for (int member = 0; member < 2; member++) {
            try (OutputStream out = new GZIPOutputStream(packed)) {
                out.write(new byte[100]);
            }
        }
        String gzip = "Content-Encoding: gzip";
        int second = packed.size() / 2;
        byte[] damaged = packed.toByteArray();
        assertError(client.request(INGEST, Arrays.copyOf(damaged, second + 6), CSV, gzip), 400, "gzip");
        damaged[second] = 0;
        assertError(client.request(INGEST, damaged, CSV, gzip), 400, "gzip");
        client.request(INGEST, packed.toByteArray(), CSV, gzip);
        assertThat(node.ingests.take().body()).isEqualTo(Bytes.of(new byte[200]));
    }
}
