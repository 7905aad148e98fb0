"""Python's PostgreSQL clients against a node. PostgresToolsTest makes the data, and passes the port and a test's name."""

import asyncio
import sys
import unittest
from datetime import date, datetime, timedelta, timezone

import asyncpg
import psycopg
import psycopg2
import sqlalchemy as sa

PORT = int(sys.argv.pop(1))
ADDRESS = f"anyone@127.0.0.1:{PORT}/millrace"
NOON = datetime(2027, 1, 1, 12, tzinfo=timezone.utc)


class Clients(unittest.TestCase):
    def use_sqlalchemy(self, driver):
        engine = sa.create_engine(f"postgresql+{driver}://{ADDRESS}", pool_pre_ping=True)
        self.addCleanup(engine.dispose)
        inspector = sa.inspect(engine)
        self.assertLessEqual({"loads", "feeders"}, set(inspector.get_table_names()))
        self.assertEqual(inspector.get_schema_names(), ["public"])
        self.assertTrue(inspector.has_table("loads"))
        self.assertFalse(inspector.has_table("nothing"))
        loads = sa.Table("loads", sa.MetaData(), schema="public", autoload_with=engine)
        self.assertEqual(
            [(column.name, column.type.python_type) for column in loads.c][2:5],
            [("feeder", int), ("kw", float), ("ts", datetime)],
        )
        with engine.begin() as db:
            totals = sa.select(loads.c.feeder, sa.func.sum(loads.c.kw)).where(loads.c.ts >= NOON)
            totals = totals.group_by(loads.c.feeder).order_by(loads.c.feeder.desc()).limit(2).offset(1)
            self.assertEqual(db.execute(totals).all(), [(2, 4.0), (1, 2.5)])
            with db.begin_nested():
                feeders = sa.select(loads.c.feeder).where(loads.c.feeder.in_([1, 2])).distinct().subquery()
                self.assertEqual(db.execute(sa.select(sa.func.count()).select_from(feeders)).scalar(), 2)

    def test_sqlalchemy_with_psycopg2(self):
        self.use_sqlalchemy("psycopg2")

    @unittest.skipIf(sa.__version__.startswith("1."), "SQLAlchemy has a dialect for psycopg 3 only from 2.0")
    def test_sqlalchemy_with_psycopg3(self):
        self.use_sqlalchemy("psycopg")

    def use_times(self, db):
        self.addCleanup(db.close)
        cursor = db.cursor()
        in_paris = NOON.astimezone(timezone(timedelta(hours=1)))
        for time, count in (NOON, 4), (in_paris, 4), (datetime(2027, 1, 1, 12, 0, 30, 123456), 2), (date(2027, 1, 2), 0):
            cursor.execute("SELECT count(*) FROM loads WHERE ts >= %s", [time])
            self.assertEqual(cursor.fetchall(), [(count,)])
        cursor.execute("SELECT min(ts) + %s FROM loads", [timedelta(days=1, seconds=1.5)])
        self.assertEqual(cursor.fetchall(), [(NOON + timedelta(days=1, seconds=1.5),)])
        cursor.execute("UPDATE feeders SET built = %s WHERE id = %s", [in_paris, 1])
        db.commit()
        cursor.execute("SELECT built FROM feeders WHERE id = %s", [1])
        self.assertEqual(cursor.fetchall(), [(NOON,)])

    def test_psycopg2(self):
        self.use_times(psycopg2.connect(f"postgresql://{ADDRESS}"))

    def test_psycopg3(self):
        self.use_times(psycopg.connect(f"postgresql://{ADDRESS}", prepare_threshold=0))
        # What SQLAlchemy asks as it connects. In a transaction, it takes a savepoint.
        with psycopg.connect(f"postgresql://{ADDRESS}") as db:
            self.assertEqual(db.execute("select pg_catalog.version()").fetchone()[0][:13], "PostgreSQL 15")
            self.assertIsNone(psycopg.types.TypeInfo.fetch(db, "hstore"))
            self.assertEqual(psycopg.types.TypeInfo.fetch(db, "int8").oid, 20)

    def test_asyncpg_pool(self):
        async def ask():
            async with asyncpg.create_pool(f"postgresql://{ADDRESS}", min_size=2, max_size=2) as pool:
                sql = "SELECT sum(kw) FROM loads WHERE feeder = $1 AND ts >= $2"
                return await asyncio.gather(*(pool.fetchval(sql, feeder % 4, NOON) for feeder in range(8)))

        self.assertEqual(asyncio.run(ask()), [None, 2.5, 4.0, 8.0] * 2)


if __name__ == "__main__":
    unittest.main()
