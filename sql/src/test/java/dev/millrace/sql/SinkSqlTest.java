package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.sql.plan.SinkTarget;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each statement has the secret {@code sesame}, which no error may quote. */
final class SinkSqlTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            url = 'http://h/?sesame', format = 'json'                                   | needs connector = 'http'
            connector = 'http', url = 'http://h/?sesame'                                | needs format = 'json' or
            connector = 'http', url = 'http://h', format = 'sesame'                     | needs format = 'json' or
            USUAL, authorization = 'sesame'                                             | needs a url
            USUAL, url = 'sesame'                                                       | must begin with http://
            USUAL, url = 'file:///sesame'                                               | must begin with http://
            USUAL, url = 'http://h/a b?sesame'                                          | url is malformed
            USUAL, url = 'http:///sesame'                                               | needs a host
            USUAL, url = 'http://h:70000/sesame'                                        | from 1 to 65535
            USUAL, url = 'http://ali:sesame@h/'                                         | cannot hold a user or a password
            USUAL, url = 'http://h/#sesame'                                             | fragment
            USUAL, url = INTERVAL 'sesame'                                              | takes text in single quotes
            USUAL, url = 'http://h', authorization = 'sesame\ta'                        | printable ASCII
            USUAL, url = 'http://h', authorization = ' sesame'                          | printable ASCII
            USUAL, url = 'http://h/sesame', min_firing = '1 minute'                     | only for format = 'alertmanager'
            connector = 'http', url = 'http://h', format = 'alertmanager', min_firing = '2 hours' | from 0 to 1 hour
            connector = 'http', url = 'http://h', format = 'alertmanager', min_firing = '-1 s'    | from 0 to 1 hour
            connector = 'http', url = 'http://h', format = 'alertmanager', min_firing = '5 ms'    | whole number of seconds
            USUAL, url = 'http://h', token = 'sesame'                                   | unknown option 'token'
            USUAL, authorization = 'sesame' url = 'http://h'                            | each value in single quotes
            USUAL, authorization = "sesame"                                             | each value in single quotes
            USUAL, authorization = sesame                                               | each value in single quotes
            USUAL, url = 'http, authorization = '1sesame'                               | each value in single quotes
            USUAL, authorization = 'sesame                                              | each value in single quotes
            """)
    void badOptionsAreNamedAndNotQuoted(String options, String message) {
        for (String verb : List.of("CREATE", "CREATE OR REPLACE")) {
            assertThatThrownBy(() -> compile(verb + " SINK k FROM q WITH (" + options + ")"))
                    .hasMessageContainingAll("line 1, column", message)
                    .hasMessageNotContaining("sesame");
        }
    }

    @Test
    void aPlannedSinkDoesNotPrintItsSecret() {
        assertThat(compile("CREATE SINK k FROM q WITH (USUAL, url = 'https://h/a?sesame', authorization = 'sesame')")
                        .toString())
                .contains("https://h/<hidden>")
                .doesNotContain("sesame");
    }

    @Test
    void itsLeastFiringTimeIsShownAndStaysApartFromItsSecrets() {
        SinkTarget stored = new SinkTarget(SinkTarget.Format.ALERTMANAGER, "https://h/a?sesame", null);
        SinkTarget shown = stored.withMinFiring(20_000).withoutSecrets();
        assertThat(shown.toString())
                .endsWith("url = 'https://h/<hidden>', format = 'alertmanager', min_firing = '20 seconds'");
        assertThat(shown.lacksSecret()).isTrue();
        assertThat(shown.withSecretsOf(stored).address()).isEqualTo("https://h/a?sesame");
        assertThat(shown.withSecretsOf(stored).minFiringMs()).isEqualTo(20_000);
        assertThat(stored.withoutSecrets().withSecretsOf(stored.withMinFiring(0)))
                .isEqualTo(stored);
    }

    @Test
    void itsWordsStillWorkAsNames() {
        assertThat(
                        compile(
                                "CREATE STREAM sink (pause INT, resume INT); CREATE QUERY IF NOT EXISTS pause AS SELECT pause, resume sink FROM sink"))
                .hasSize(2);
    }

    private static List<Statement> compile(String sql) {
        return SqlCompiler.compile(sql.replace("USUAL", "connector = 'http', format = 'json'"), name -> null);
    }
}
