-- Release 0.5.0 ran these on a new cluster, and then added a column to s.
CREATE STREAM s (ts TIMESTAMP, k INT, v DOUBLE, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);
CREATE TABLE t (k INT PRIMARY KEY, hi DOUBLE);
INSERT INTO t VALUES (1, 5);
CREATE QUERY fine AS SELECT k, MAX(v) AS a FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k;
CREATE QUERY coarse AS SELECT k, MAX(v) AS b FROM TUMBLE(s, ts, INTERVAL '4' SECOND) GROUP BY window_end, k;
CREATE QUERY hot AS SELECT k, MAX(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k HAVING MAX(v) > 5;
CREATE QUERY once AS SELECT DISTINCT k, ts, v FROM s;

CREATE QUERY anti AS SELECT k FROM s ANTI JOIN t USING (k);
CREATE QUERY unequal AS SELECT k, a * b AS c FROM fine JOIN coarse USING (window_end, k);
CREATE ALARM on_having ON hot PER k RAISE WHEN v > 5;
CREATE ALARM on_join ON fine JOIN coarse USING (window_end, k) PER k RAISE WHEN a > b FOR 8 SECONDS;
CREATE ALARM on_distinct ON once PER k RAISE WHEN v > 5 FOR 3 SECONDS;

CREATE QUERY everything AS SELECT *, accepted_at, hi AS limit_now FROM s JOIN t USING (k);
CREATE QUERY steps AS SELECT k, ts, v - LAG(v) OVER (PARTITION BY k ORDER BY ts) AS step FROM s;
CREATE QUERY used AS SELECT k, INCREASE(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k;
CREATE QUERY visits AS SELECT k, COUNT(*) AS n FROM SESSION(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k;
CREATE QUERY both AS WITH w AS (SELECT k, a FROM fine WHERE a > 0) SELECT * FROM w UNION ALL SELECT * FROM w;
CREATE ALARM swapped ON coarse JOIN fine USING (window_end, k) PER k RAISE WHEN a > b FOR 8 SECONDS;
CREATE ALARM high ON fine PER k RAISE WHEN a > 5;
CREATE ALARM on_high ON high PER k RAISE WHEN alarm = 'raised';
CREATE ALARM many ON RAISED(high) RAISE WHEN COUNT(*) > 1;
CREATE ALARM sag ON s PER k RAISE WHEN v < 1 FOR 3 SECONDS
