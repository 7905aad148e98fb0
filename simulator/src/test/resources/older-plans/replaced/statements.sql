-- Release 0.5.0 ran these on a new cluster, one at a time.
CREATE STREAM s (v INT);
CREATE QUERY q AS SELECT MAX(v) AS v FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end;
CREATE ALARM a ON q RAISE WHEN v > 5;
CREATE OR REPLACE QUERY q AS SELECT MAX(v) AS v FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end HAVING MAX(v) > 5;
