package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.sql.plan.AlarmLabel;
import dev.millrace.sql.plan.NotedPlan;
import dev.millrace.sql.plan.SinkTarget;
import dev.millrace.sql.plan.StoredPlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each statement has the secret {@code sesame}, which no error may quote. */
final class SinkSqlTest {
    private static final String ALARM =
            "CREATE STREAM s (m INT); CREATE ALARM a WITH (labels = %s) ON s PER m RAISE WHEN m > 0";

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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            QUERIES LIKE 'a%' | only alarms can share a sink
            "ALARMS" LIKE 'a' | only alarms can share a sink
            ALARMS LIKE ''    | an empty pattern
            ALARMS LIKE a     | ALARMS LIKE 'pattern'
            ALARMS 'a%'       | ALARMS LIKE 'pattern'
            ALARMS LIKE 'LONG' | 256 characters
            """)
    void aBadPatternIsNamed(String followed, String message) {
        assertThatThrownBy(() -> compile("CREATE SINK k FROM " + followed.replace("LONG", "%".repeat(257))
                        + " WITH (USUAL, url = 'http://h')"))
                .hasMessageContainingAll("line 1, column", message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'page'              | 'page' is not a name and a value
            'a=1,'              | '' is not a name and a value
            'a= '               | 'a=' is not a name and a value
            '=1'                | '=1' is not a name and a value
            'a-b=1'             | has the name 'a-b'
            '1a=1'              | has the name '1a'
            '__name__=1'        | has the name '__name__'
            'a="1",b="2"'       | has quotes around the value of 'a'
            'a=''1'''           | has quotes around the value of 'a'
            'a=1;b=2'           | put a comma between labels
            'a=1 b=2'           | put a comma between labels
            'a=1, a=2'          | has 'a' twice
            'alertname=x'       | from the alarm's name
            'm=x'               | from the alarm's key
            'm_is_empty=x'      | from the alarm's key
            'a=LONG'            | 1024 characters
            INTERVAL '1' SECOND | takes text
            """)
    void soAreBadLabels(String labels, String message) {
        assertThatThrownBy(() -> compile(ALARM.formatted(labels.replace("LONG", "x".repeat(1023)))))
                .hasMessageContainingAll("line 1, column", message);
    }

    @Test
    void labelsAreStoredAfterThePlanWhichIsTheSameWithoutThem() {
        Statement.CreateQuery alarm = (Statement.CreateQuery)
                compile(ALARM.formatted("' team = a=b c,At=1'")).get(1);
        byte[] stored = alarm.noted(table -> false).encode();
        assertThat(NotedPlan.decode(
                                NotedPlan.decode(stored).withBare(alarm.plan()).encode())
                        .labels())
                .containsExactly(new AlarmLabel("At", "1"), new AlarmLabel("team", "a=b c"));
        assertThat(StoredPlan.decode(stored)).isEqualTo(alarm.stored());
        assertThat(alarm.withOptions(0, List.of()).noted(table -> false).encode())
                .isEqualTo(alarm.stored().encode());
        assertThatThrownBy(() ->
                        compile("CREATE STREAM s (m INT); CREATE QUERY q WITH (labels = 'a=1') AS SELECT m FROM s"))
                .hasMessageContaining("unknown option 'labels'");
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
