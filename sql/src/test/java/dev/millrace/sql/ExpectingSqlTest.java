package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.Name;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The keys that EXPECTING cannot match to a table's. */
class ExpectingSqlTest {
    @Test
    void beforeLevelTenKeysGoByTheirPlacesUnlessTheirNamesDisagree() {
        Function<String, List<Statement>> compile = keys -> SqlCompiler.compile(
                """
                CREATE STREAM r (feeder INT, meter INT);
                CREATE TABLE points (feeder INT, meter INT, PRIMARY KEY (feeder, meter));
                CREATE ALARM a ON r PER %s RAISE WHEN SILENT FOR 1 HOUR EXPECTING points""".formatted(keys), name -> null, name -> null, new AtLevelNine(), statement -> {});
        assertThat(compile.apply("feeder + 0 AS a, meter + 0 AS b")).hasSize(3);
        assertThatThrownBy(() -> compile.apply("meter, feeder")).hasMessageContaining("needs level 10");
    }

    private static final class AtLevelNine implements Cohorts {
        @Override
        public String fresh() {
            return "";
        }

        @Override
        public @Nullable String ofRunning(Name query) {
            return null;
        }

        @Override
        public int level() {
            return NINTH;
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            feeder                      => meters => 'feeder' is a column of meters, but not of its primary key
            feeder AS f                 => meters => 'feeder' is a column of meters, but not of its primary key
            meter + 1 AS feeder         => meters => 'feeder' is a column of meters, but not of its primary key
            meter, feeder               => meters => PER must give the table's primary key: meter BIGINT
            state AS meter              => meters => PER must give the table's primary key: meter BIGINT
            meter AS a, feeder AS b     => lines  => name each with AS
            meter AS a, meter + 1 AS b, ok => points => PER must give the table's primary key
            """)
    void refuses(String keys, String table, String cause) {
        assertThatThrownBy(() -> Requests.compile("""
                        CREATE TABLE meters (meter BIGINT PRIMARY KEY, feeder INT);
                        CREATE TABLE points (feeder INT, meter BIGINT, PRIMARY KEY (feeder, meter));
                        CREATE TABLE lines (feeder_id INT, meter_id BIGINT, PRIMARY KEY (feeder_id, meter_id));
                        CREATE ALARM a ON readings PER %s RAISE WHEN SILENT FOR 1 HOUR EXPECTING %s""".formatted(keys, table))).hasMessageContaining(cause);
    }
}
