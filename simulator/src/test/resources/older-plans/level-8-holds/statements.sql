-- Release 0.6.0 ran these on the folders of level-8, before that upgrade was finalized.
CREATE OR REPLACE ALARM by_key ON s JOIN t USING (k) PER k RAISE WHEN v > t.hi FOR 2 SECONDS;
CREATE OR REPLACE ALARM at_once ON s JOIN t USING (k) RAISE WHEN v > 2 * t.hi;
CREATE OR REPLACE ALARM held ON s JOIN t USING (k) RAISE WHEN v > t.hi FOR 2 SECONDS;
