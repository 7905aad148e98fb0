package dev.millrace.sql;

import static dev.millrace.sql.Requests.TUMBLE;
import static dev.millrace.sql.Requests.compile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In each case a ^ stands just before the place that the error must name. */
class BadSqlTest {
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            ^SELECT 1                                            => a statement starts with CREATE STREAM
            DROP ^INDEX readings                                 => a statement starts with CREATE STREAM
            DROP QUERY^                                          => end of the statement after 'QUERY'; expected a name
            DROP QUERY ^""                                       => a name cannot be empty
            DROP QUERY q ^/* no end                              => this /* is never closed
            CREATE STREAM s (^from INT)                          => a reserved word needs double quotes
            CREATE STREAM s (a ^BLOB)                            => unknown type 'BLOB'
            CREATE STREAM s (a INT, ^A INT)                      => two columns are named 'A'
            CREATE STREAM s (^Accepted_At INT)                   => accepted_at is built in
            CREATE STREAM s (a INT) WITH (^ttl = '1 s')          => unknown option 'ttl'
            CREATE STREAM s (a INT) WITH (^retention = '0 s')    => above zero
            CREATE STREAM s (a INT) WITH (retention = ^'1 year') => unknown unit 'year'
            CREATE STREAM s (a INT) WITH (^unknown_fields = 'x') => 'ignore' or 'reject'
            CREATE QUERY q ^SELECT kw FROM readings              => expected 'AS'
            """)
    void statements(String marked, String cause) {
        assertRefused(marked, ErrorCode.BAD_SQL, cause);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            ^kws                               => unknown column 'kws'
            ^"KW"                              => unknown column 'KW'
            ^other.kw                          => not the query's source
            ^window_end                        => cannot be used in a query with no window
            ^SUM(kw)                           => SUM cannot be used in a query with no window
            ^DISTINCT kw                       => DISTINCT with no window goes by measured time
            kw, meter AS m, ^ok AS KW          => two columns are named 'KW'
            kw ^+ state                        => + needs a number, not VARCHAR
            state ^= 1                         => cannot compare VARCHAR with BIGINT
            kw ^AND ok                         => AND needs a BOOLEAN, not DOUBLE
            kw ^LIKE 'a'                       => LIKE needs a VARCHAR
            state ^LIKE 'a' ESCAPE ''          => exactly one character
            ^CASE WHEN ok THEN 1 ELSE 'a' END  => cannot give both BIGINT and VARCHAR
            ^POWER(kw)                         => POWER takes 2 arguments, not 1
            ^ROUND(kw, 1.5)                    => integer for its digits
            ^now()                             => unknown function 'now'
            ^9223372036854775808               => not a value that BIGINT can hold
            ^1e999                             => not a value that DOUBLE can hold
            ^0x10                              => '0x10' is not a number
            TIMESTAMP ^'2027-02-30 00:00:00'   => not a value that TIMESTAMP can hold
            ^'open                             => this ' is never closed
            kw ^≥ 1                            => unexpected character U+2265
            """)
    void expressions(String marked, String cause) {
        assertRefused("CREATE QUERY q AS SELECT " + marked + " FROM readings", ErrorCode.BAD_SQL, cause);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            ^kw $ GROUP BY window_end                     => 'kw' must be in GROUP BY or inside an aggregate
            1 $ GROUP BY window_end HAVING ^kw > 1        => 'kw' must be in GROUP BY
            1 $ GROUP BY ^feeder                          => must GROUP BY window_end
            1 $ GROUP BY window_end, ^2                   => not a position
            SUM(kw) AS s $ GROUP BY window_end, ^s        => cannot be computed from an aggregate
            SUM(^MAX(kw)) $ GROUP BY window_end           => MAX cannot be used in an aggregate's argument
            ^AVG(state) $ GROUP BY window_end             => AVG needs a number
            SUM(^*) $ GROUP BY window_end                 => only COUNT takes *
            1 AS a $ WHERE ^a > 1 GROUP BY window_end     => an alias works only in GROUP BY, HAVING and ORDER BY
            1 $ WHERE ^window_end > 1 GROUP BY window_end => window_end cannot be used in WHERE
            1 $ WHERE ^kw GROUP BY window_end             => WHERE needs a BOOLEAN
            1 FROM ^readings GROUP BY feeder              => need a window
            1 FROM ^readings ORDER BY kw                  => ORDER BY and LIMIT need a window
            1 FROM ^HOP(readings, accepted_at, INTERVAL '1' DAY)        => the slide, then the size
            1 FROM TUMBLE(readings, ^meter, INTERVAL '1' DAY)           => must be accepted_at
            1 FROM TUMBLE(readings, accepted_at, ^INTERVAL '-1' DAY)    => above zero
            1 FROM TUMBLE(readings, accepted_at, INTERVAL ^'0.0105' SECOND) => whole number of milliseconds
            """)
    void clauses(String marked, String cause) {
        assertRefused("CREATE QUERY q AS SELECT " + marked.replace(" $ ", TUMBLE), ErrorCode.BAD_SQL, cause);
    }

    @Test
    void aStreamIsUnknownUntilItIsCreated() {
        assertRefused("CREATE QUERY q AS SELECT a FROM ^s; CREATE STREAM s (a INT)", ErrorCode.UNKNOWN_STREAM, "'s'");
    }

    @Test
    void aRequestNeedsAStatement() {
        assertThat(catchThrowableOfType(MillraceException.class, () -> compile(" ; -- nothing")))
                .hasMessage("the request has no statement");
    }

    @Test
    void aDamagedStatementCompilesOrGetsAPlacedError() {
        String[] words = """
                CREATE QUERY q WITH ( retention = '1 h' ) AS SELECT r . feeder , - ROUND ( AVG ( kw ) , 1 ) AS m , COUNT ( * )
                FROM TABLE ( HOP ( TABLE readings , DESCRIPTOR ( accepted_at ) , INTERVAL '1' SECOND , INTERVAL 2 DAY ) ) r
                WHERE NOT state || 'a' LIKE '%' ESCAPE '!' AND CAST ( meter AS INT ) IN ( 1 , NULL , 2.5 ) OR ok IS NULL
                GROUP BY window_end , 1 HAVING CASE WHEN m BETWEEN 1 AND 2 + 3 THEN TRUE END ;""".split("\\s+", -1);
        SplittableRandom random = new SplittableRandom(1);
        int compiled = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            String[] damaged = words.clone();
            for (int i = random.nextInt(2); i >= 0; i--) {
                damaged[random.nextInt(words.length)] = random.nextBoolean() ? "" : words[random.nextInt(words.length)];
            }
            try {
                compile(String.join(" ", damaged));
                compiled++;
            } catch (MillraceException refused) {
                assertThat(refused).hasMessageStartingWith("line 1, column ");
            }
        }
        assertThat(compiled).isBetween(1, 10_000);
    }

    private static void assertRefused(String marked, ErrorCode code, String cause) {
        String request = "DROP QUERY fine;\n" + marked.replace("^", "");
        MillraceException error = catchThrowableOfType(MillraceException.class, () -> compile(request));
        assertThat(error)
                .hasMessageStartingWith("line 2, column " + (marked.indexOf('^') + 1) + ": ")
                .hasMessageContaining(cause);
        assertThat(error.code()).isEqualTo(code);
    }
}
