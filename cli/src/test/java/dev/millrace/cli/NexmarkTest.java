package dev.millrace.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Nexmark's queries in our dialect, over four stretches of 200 s, 31 hours apart. {@code docs/sql.md} says how they differ, and which are left out. */
class NexmarkTest {
    private static final String DEFINITIONS = """
            CREATE STREAM person (id BIGINT, name VARCHAR, city VARCHAR, state VARCHAR, dt TIMESTAMP, WATERMARK FOR dt AS dt - INTERVAL '4' SECOND);
            CREATE STREAM auction (id BIGINT, seller BIGINT, category INT, dt TIMESTAMP, WATERMARK FOR dt AS dt - INTERVAL '4' SECOND);
            CREATE STREAM bid (auction BIGINT, bidder BIGINT, price BIGINT, channel VARCHAR, url VARCHAR, dt TIMESTAMP, extra VARCHAR,
            WATERMARK FOR dt AS dt - INTERVAL '4' SECOND);
            CREATE TABLE people (id BIGINT PRIMARY KEY, name VARCHAR, city VARCHAR, state VARCHAR);
            CREATE TABLE auctions (id BIGINT PRIMARY KEY, seller BIGINT, category INT);
            CREATE TABLE side (id BIGINT PRIMARY KEY, label VARCHAR);
            """;
    private static final List<Map.Entry<String, String>> TABLES = List.of(
            Map.entry("person", """
        SELECT i AS id, 'p' || i AS name, 'c' || draw(i, 1, 9) AS city, ['OR', 'ID', 'CA', 'WA', 'AZ'][1 + draw(i, 2, 5)] AS state,
        TIMESTAMP '2027-03-01' + to_hours(31 * (i * 4000 // 200000)::INT) + to_milliseconds(i * 4000 % 200000) AS dt FROM range(200) t(i)"""),
            Map.entry("auction", """
        SELECT i AS id, GREATEST(0, i // 4 - draw(i, 3, 6)) AS seller, 10 + draw(i, 4, 5) AS category,
        TIMESTAMP '2027-03-01' + to_hours(31 * (i * 1000 // 200000)::INT) + to_milliseconds(i * 1000 % 200000) AS dt FROM range(800) t(i)"""),
            Map.entry("bid", """
        SELECT GREATEST(0, i // 5 - draw(i, 5, 12)) AS auction, draw(i, 6, 40) AS bidder, (pow(10, 2 + draw(i, 7, 600) / 100))::BIGINT AS price,
        ['Apple', 'Google', 'Facebook', 'Baidu', 'ch7', 'ch8'][1 + draw(i, 8, 6)] AS channel,
        'https://example.com/a' || draw(i, 9, 5) || '/b' || draw(i, 10, 5) || '/c/item?q=1' || ['', '&channel_id=' || i][1 + draw(i, 11, 2)] AS url,
        TIMESTAMP '2027-03-01' + to_hours(31 * (i * 200 // 200000)::INT) + to_milliseconds(i * 200 % 200000) + to_milliseconds(draw(i, 12, 200)) AS dt, 'xc' || repeat('ac', draw(i, 13, 4)) AS extra FROM range(4000) t(i)"""),
            Map.entry("people", """
        SELECT * EXCLUDE dt FROM person"""),
            Map.entry("auctions", """
        SELECT * EXCLUDE dt FROM auction"""),
            Map.entry("side", """
        SELECT i AS id, 's' || i AS label FROM range(70) t(i)"""));

    private static final String STATISTICS = """
            COUNT(*) AS bids, COUNT(*) FILTER (WHERE price < 10000) AS low_bids,
            COUNT(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bids, COUNT(*) FILTER (WHERE price >= 1000000) AS high_bids,
            COUNT(DISTINCT bidder) AS bidders, COUNT(DISTINCT bidder) FILTER (WHERE price < 10000) AS low_bidders,
            COUNT(DISTINCT bidder) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bidders, COUNT(DISTINCT bidder) FILTER (WHERE price >= 1000000) AS high_bidders,
            COUNT(DISTINCT auction) AS auctions, COUNT(DISTINCT auction) FILTER (WHERE price < 10000) AS low_auctions,
            COUNT(DISTINCT auction) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_auctions, COUNT(DISTINCT auction) FILTER (WHERE price >= 1000000) AS high_auctions""";

    @TempDir
    static Path dir;

    private static AgainstDuckDb data;

    @BeforeAll
    static void makeData() throws SQLException {
        data = new AgainstDuckDb(dir, DEFINITIONS, TABLES);
    }

    @AfterAll
    static void close() throws SQLException {
        data.close();
    }

    /** A name, our query and DuckDB's. */
    static Stream<Arguments> queries() {
        return Stream.of(
                alike("q0 pass through", """
        SELECT auction, bidder, price, dt, extra FROM bid"""),
                alike("q1 currency conversion", """
        SELECT auction, bidder, 0.908 * price AS price, dt, extra FROM bid"""),
                alike("q2 selection", """
        SELECT auction, price FROM bid WHERE auction % 123 = 0"""),
                alike("q3 local item suggestion", """
        SELECT p.name, p.city, p.state, a.id FROM auction a JOIN people p ON a.seller = p.id
        WHERE a.category = 10 AND (p.state = 'OR' OR p.state = 'ID' OR p.state = 'CA')"""),
                Arguments.of("q5 hot items", """
        WITH counts AS (SELECT auction, COUNT(*) AS num, window_start AS starts, window_end AS ends
        FROM TABLE(HOP(TABLE bid, DESCRIPTOR(dt), INTERVAL '2' SECOND, INTERVAL '10' SECOND)) GROUP BY auction, window_start, window_end)
        SELECT c.auction, c.num FROM counts c JOIN (SELECT MAX(num) AS most, starts, ends FROM counts GROUP BY starts, ends) m
        ON c.starts = m.starts AND c.ends = m.ends AND c.num >= m.most""", """
        SELECT time_bucket(INTERVAL 2 SECOND, dt) + to_seconds(ahead) AS window_end, auction, COUNT(*) AS num
        FROM bid, range(2, 12, 2) t(ahead) GROUP BY 1, 2 QUALIFY num = MAX(num) OVER (PARTITION BY window_end)"""),
                Arguments.of("q7 highest bid", """
        SELECT auction, bidder, b.price, dt FROM (SELECT DISTINCT auction, bidder, price, dt FROM TUMBLE(bid, dt, INTERVAL '10' SECOND)) b
        JOIN (SELECT MAX(price) AS price FROM TUMBLE(bid, dt, INTERVAL '10' SECOND) GROUP BY window_end) m USING (window_end, price)""", """
        SELECT auction, bidder, price, dt FROM bid QUALIFY price = MAX(price) OVER (PARTITION BY time_bucket(INTERVAL 10 SECOND, dt))"""),
                Arguments.of("q8 new users", """
        SELECT p.id, p.name, p.starts FROM (SELECT id, name, window_start AS starts, window_end AS ends
        FROM TABLE(TUMBLE(TABLE person, DESCRIPTOR(dt), INTERVAL '10' SECOND)) GROUP BY id, name, window_start, window_end) p
        JOIN (SELECT seller, window_start AS starts, window_end AS ends
        FROM TABLE(TUMBLE(TABLE auction, DESCRIPTOR(dt), INTERVAL '10' SECOND)) GROUP BY seller, window_start, window_end) a
        ON p.id = a.seller AND p.starts = a.starts AND p.ends = a.ends""", """
        SELECT DISTINCT p.id, p.name, time_bucket(INTERVAL 10 SECOND, p.dt) AS starts FROM person p JOIN auction a
        ON p.id = a.seller AND time_bucket(INTERVAL 10 SECOND, p.dt) = time_bucket(INTERVAL 10 SECOND, a.dt)"""),
                Arguments.of("q10 log by day and minute", """
        SELECT auction, bidder, price, dt, extra, to_char(dt, 'YYYY-MM-DD') AS day, to_char(dt, 'HH24:MI') AS minute FROM bid""", """
        SELECT auction, bidder, price, dt, extra, strftime(dt, '%Y-%m-%d') AS day, strftime(dt, '%H:%M') AS minute FROM bid"""),
                Arguments.of("q11 user sessions", """
        SELECT bidder, COUNT(*) AS bids, window_start AS starts, window_end AS ends
        FROM SESSION(bid, dt, INTERVAL '10' SECOND) GROUP BY bidder, window_start, window_end""", """
        SELECT bidder, COUNT(*) AS bids, MIN(dt) AS starts, MAX(dt) + INTERVAL 10 SECOND AS ends
        FROM (SELECT *, SUM(opens::INT) OVER (PARTITION BY bidder ORDER BY dt) AS number
        FROM (SELECT *, COALESCE(dt - LAG(dt) OVER (PARTITION BY bidder ORDER BY dt) >= INTERVAL 10 SECOND, TRUE) AS opens FROM bid))
        GROUP BY bidder, number"""),
                Arguments.of("q12 processing time windows", """
        SELECT bidder, COUNT(*) AS bids FROM TUMBLE(bid, accepted_at, INTERVAL '10' SECOND) GROUP BY bidder, window_start, window_end""", """
        SELECT time_bucket(INTERVAL 10 SECOND, dt) AS window_start, bidder, COUNT(*) AS bids FROM bid GROUP BY ALL"""),
                alike("q13 side input", """
        SELECT auction, bidder, price, dt, s.label FROM bid b JOIN side s ON b.auction % 100 = s.id"""),
                alike("q14 calculation", """
        SELECT auction, bidder, 0.908 * price AS price, dt,
        CASE WHEN EXTRACT(HOUR FROM dt) BETWEEN 8 AND 18 THEN 'dayTime'
        WHEN EXTRACT(HOUR FROM dt) <= 6 OR EXTRACT(HOUR FROM dt) >= 20 THEN 'nightTime' ELSE 'otherTime' END AS time_type,
        LENGTH(extra) - LENGTH(REPLACE(extra, 'c', '')) AS c_counts FROM bid WHERE 0.908 * price > 1000000 AND 0.908 * price < 50000000"""),
                alike("q15 bidding statistics", """
        SELECT dt::DATE::TIMESTAMP AS bid_day, %s FROM bid GROUP BY bid_day""".formatted(STATISTICS)),
                alike("q16 channel statistics", """
        SELECT channel, dt::DATE::TIMESTAMP AS bid_day, MAX(dt) AS latest, %s FROM bid GROUP BY channel, bid_day""".formatted(STATISTICS)),
                alike("q17 auction statistics", """
        SELECT auction, dt::DATE::TIMESTAMP AS bid_day, COUNT(*) AS bids, COUNT(*) FILTER (WHERE price < 10000) AS low_bids,
        COUNT(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bids, COUNT(*) FILTER (WHERE price >= 1000000) AS high_bids,
        MIN(price) AS least, MAX(price) AS most, AVG(price) AS mean, SUM(price) AS total FROM bid GROUP BY auction, bid_day"""),
                alike("q20 bids with their auctions", """
        SELECT auction, bidder, price, b.dt, a.seller, a.category FROM bid b JOIN auctions a ON b.auction = a.id WHERE a.category = 10"""),
                Arguments.of("q21 channel ids", """
        SELECT auction, bidder, price, channel, CASE LOWER(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1'
        WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3' ELSE substring(url FROM '&channel_id=([^&]*)') END AS channel_id
        FROM bid WHERE url ~ '&channel_id=' OR LOWER(channel) IN ('apple', 'google', 'facebook', 'baidu')""", """
        SELECT auction, bidder, price, channel, CASE LOWER(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1'
        WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3' ELSE regexp_extract(url, '&channel_id=([^&]*)', 1) END AS channel_id
        FROM bid WHERE url LIKE '%&channel_id=%' OR LOWER(channel) IN ('apple', 'google', 'facebook', 'baidu')"""),
                alike("q22 directories", """
        SELECT auction, bidder, price, channel, split_part(url, '/', 4) AS dir1, split_part(url, '/', 5) AS dir2,
        split_part(url, '/', 6) AS dir3 FROM bid"""));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("queries")
    void givesDuckDbsAnswer(String name, String ours, String theirs) throws IOException, SQLException {
        data.assertSame(ours, theirs);
    }

    private static Arguments alike(String name, String both) {
        return Arguments.of(name, both, both);
    }
}
