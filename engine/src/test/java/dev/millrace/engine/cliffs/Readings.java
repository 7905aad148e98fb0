package dev.millrace.engine.cliffs;

import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableChange;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import java.util.Map;
import java.util.Random;

/** The records that the {@linkplain Rule rules} read. Each comes from one of the four meters of a site, which most columns tell in some way. */
public final class Readings {
    public static final int SITES = 10_000;
    static final int FIRST_SITE = 10_000;
    static final int WATERMARK_DELAY_MS = 400;
    public static final String COLUMNS = "site INT, meter BIGINT, x DOUBLE, lon DOUBLE, lat DOUBLE, flags BIGINT,"
            + " born TIMESTAMP, name VARCHAR, code VARCHAR, path VARCHAR, note VARCHAR, kind VARCHAR, v DOUBLE, w DOUBLE,"
            + " ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '" + WATERMARK_DELAY_MS + " ms'";
    static final Schema STREAM = schemaOf("CREATE STREAM s (" + COLUMNS + ")");

    private static final Schema METERS =
            schemaOf("CREATE TABLE meters (meter BIGINT PRIMARY KEY, feeder INT, owner VARCHAR, rating DOUBLE)");
    private static final int METERS_AT_A_SITE = 4;
    private static final long DAY_MS = 86_400_000;
    private static final String[] ENDINGS = {"success", "success", "timeout", "refused"};

    private Readings() {}

    static Schema schemaOf(Name source) {
        return source.key().equals("meters") ? METERS : STREAM;
    }

    static Tables tables() {
        RowsWriter out = new RowsWriter(METERS.types());
        for (int index = 0; index < SITES * METERS_AT_A_SITE; index++) {
            int site = FIRST_SITE + index / METERS_AT_A_SITE;
            out.putLong(0, site * 1000L + index % METERS_AT_A_SITE);
            out.putLong(1, site);
            out.putText(2, "Owner-" + site);
            out.putDouble(3, 50);
            out.endRow();
        }
        return new Tables(Map.of("meters", Table.empty(METERS).with(TableChange.of(0, bytesOf(out)))));
    }

    /** So many records, measured shortly before a time. No two notes are alike. */
    public static Bytes draw(int count, long time, Random random) {
        RowsWriter out = new RowsWriter(STREAM.types());
        for (int row = 0; row < count; row++) {
            int site = FIRST_SITE + random.nextInt(SITES);
            int unit = random.nextInt(METERS_AT_A_SITE);
            String area = Integer.toString(site).substring(1, 3);
            out.putLong(0, site);
            out.putLong(1, site * 1000L + unit);
            out.putDouble(2, site + random.nextInt(50, 450) / 1000.0);
            out.putDouble(3, (site % 100 + random.nextDouble(-0.3, 0.3)) / 100);
            out.putDouble(4, 49 + (Math.floorDiv(site, 100) + random.nextDouble(-0.3, 0.3)) / 100);
            out.putLong(5, (long) site << 8 | random.nextInt(256));
            out.putLong(6, site * DAY_MS + random.nextLong(DAY_MS));
            out.putText(7, "Site-" + site);
            out.putText(8, Integer.toString(site));
            out.putText(9, "plant/area-" + area + "/line-" + site + "/unit-" + unit);
            out.putText(
                    10,
                    "job " + random.nextInt(1_000_000_000) + " on line-" + site + " ended with "
                            + ENDINGS[random.nextInt(ENDINGS.length)] + " after " + random.nextInt(100) + " ms");
            out.putText(11, random.nextBoolean() ? "a" : "b");
            out.putDouble(12, random.nextInt(10_000) / 100.0);
            if (random.nextInt(10) > 0) {
                out.putDouble(13, random.nextInt(10_000) / 100.0);
            }
            out.putLong(14, time - 1 - random.nextInt(40));
            out.endRow();
        }
        return bytesOf(out);
    }

    private static Bytes bytesOf(RowsWriter out) {
        return Bytes.of(out.finish().bytes().toArray());
    }

    private static Schema schemaOf(String statement) {
        return ((Statement.CreateStream)
                        SqlCompiler.compile(statement, name -> null).get(0))
                .schema();
    }
}
