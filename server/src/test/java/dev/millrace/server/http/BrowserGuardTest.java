package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that listens beyond loopback. */
class BrowserGuardTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.grid.invalid:7400",
                "A.Grid.invalid",
                "a:7400",
                "localhost:9",
                "192.0.2.1:80",
                "[2001:db8::1]:80"
            })
    void withoutTlsItAnswersToNamesThatNoSiteCanOwn(String host) {
        assertThatCode(() -> visit(host, false)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"site.invalid:7400", "site.invalid.", "192.0.2.1.site.invalid", "a.grid.invalid.site.invalid"})
    void anyOtherNameNeedsTls(String host) {
        assertThatThrownBy(() -> visit(host, false)).hasMessageContaining("refuses the Host");
        assertThatCode(() -> visit(host, true)).doesNotThrowAnyException();
    }

    private static void visit(String host, boolean hasTls) {
        new BrowserGuard("a.grid.invalid", false, hasTls)
                .check(new DefaultHttpHeaders()
                        .set("Host", host)
                        .set("Origin", (hasTls ? "https://" : "http://") + host));
    }
}
