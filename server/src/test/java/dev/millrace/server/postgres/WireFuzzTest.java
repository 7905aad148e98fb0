package dev.millrace.server.postgres;

import static dev.millrace.server.postgres.WireClient.message;

import dev.millrace.cluster.view.Caller;
import dev.millrace.fuzz.Fuzzer;
import dev.millrace.records.ColumnType;
import dev.millrace.records.MillraceException;
import dev.millrace.server.postgres.catalog.Sandbox;
import dev.millrace.server.postgres.wire.ClientMessage;
import dev.millrace.server.postgres.wire.Framer;
import dev.millrace.server.postgres.wire.Opening;
import dev.millrace.server.postgres.wire.Parameters;
import dev.millrace.server.postgres.wire.PgException;
import dev.millrace.server.postgres.wire.PgType;
import dev.millrace.server.postgres.wire.Replies;
import dev.millrace.sql.catalog.CatalogQuery;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.ReadPlan;
import dev.millrace.sql.plan.SessionFacts;
import dev.millrace.sql.planner.ReadPlanner;
import dev.millrace.sql.syntax.Outline;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Damaged frames, parameters and statements are taken or refused, and nothing else. */
class WireFuzzTest {
    private static final Fuzzer FUZZER = Fuzzer.refusing(PgException.class);
    private static final List<ReadPlan.Named> COLUMNS = List.of(
            new ReadPlan.Named("window_end", new Expr.Input(0, ColumnType.TIMESTAMP)),
            new ReadPlan.Named("k", new Expr.Input(1, ColumnType.INT)));

    @Test
    void aWholeSession() {
        byte[] session = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(
                message('\0', 3 << 16, "user", "é", "options", "-c statement_timeout=5s", "DateStyle", "ISO", ""),
                message('Q', "SELECT 1"),
                message('P', "s", "SELECT $1, $2", (short) 2, 23, 0),
                message('B', "p", "s", (short) 2, (short) 1, (short) 0, (short) 2, 4, 7, -1, (short) 1, (short) 1),
                message('D', 'P', "p"),
                message('E', "p", 10),
                message('C', 'S', "s"),
                message('S')));
        FUZZER.run(10_000, random -> new Fuzzer.Case(session, WireFuzzTest::readSession));
    }

    @Test
    void parameters() {
        FUZZER.run(20_000, random -> {
            PgType type = List.of(PgType.values()).get(random.nextInt(PgType.values().length));
            boolean binary = random.nextBoolean();
            byte[] sound = !binary
                    ? utf8(
                            type == PgType.BOOL
                                    ? "true"
                                    : type == PgType.TIMESTAMPTZ ? "2027-01-31 08:30:00.5+01" : "1234")
                    : switch (type) {
                        case BOOL -> new byte[1];
                        case INT2 -> new byte[2];
                        case INTERVAL -> new byte[16];
                        case INT4, FLOAT4, DATE -> new byte[4];
                        case NUMERIC -> new byte[] {0, 2, 0, 0, 0x40, 0, 0, 1, 0, 12, 0x13, (byte) 0x88};
                        default -> new byte[8];
                    };
            return new Fuzzer.Case(sound, input -> Parameters.read(ByteBuffer.wrap(input), type, binary));
        });
    }

    @Test
    void statements() {
        List<String> statements = List.of(
                "SELECT *, q.k + $1 AS n FROM raised(a) q WHERE window_end > now() - 5 AND k IN ($2, 3) ORDER BY n DESC, 1 LIMIT $1",
                "SELECT k % 2, count(*), to_char(max(window_end) AT TIME ZONE 'UTC', 'FMDD') FROM (SELECT DISTINCT q.* FROM public.q) x WHERE substring(k::text FROM '((?:1|[2-4]{2})+)') ~* 'a' GROUP BY 1 HAVING count(*) > $1 OFFSET 1",
                "SELECT c.oid::regtype, (SELECT count(*) FROM pg_index) n FROM pg_class c LEFT JOIN pg_am a ON a.oid = $1 WHERE relname OPERATOR(pg_catalog.~~) E'a' ESCAPE '/' AND relkind = ANY (ARRAY['r']) UNION SELECT 1, 2 ORDER BY 1",
                "INSERT INTO t VALUES ($1, 'a;''b'), ($2, NULL) -- $3",
                "SET SESSION statement_timeout TO '5s'",
                "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE");
        FUZZER.allowing(32 << 20)
                .run(
                        8000,
                        random -> new Fuzzer.Case(
                                utf8(statements.get(random.nextInt(statements.size()))), WireFuzzTest::readStatement));
    }

    private static void readSession(byte[] input) {
        EmbeddedChannel channel = new EmbeddedChannel(new Framer());
        try {
            channel.writeInbound(Unpooled.wrappedBuffer(input));
        } catch (DecoderException wrapped) {
            throw (RuntimeException) wrapped.getCause();
        }
        for (Framer.Frame frame = channel.readInbound(); frame != null; frame = channel.readInbound()) {
            if (frame.type() != Framer.Frame.OPENING) {
                ClientMessage.parse(frame);
            } else if (Opening.parse(frame) instanceof Opening.Startup startup) {
                new Settings(startup.parameters(), Caller.ANYONE, new Replies()).report();
            }
        }
    }

    private static void readStatement(byte[] input) {
        try {
            Outline outline = Prepared.of(new String(input, StandardCharsets.UTF_8), List.of())
                    .outline();
            List<Expr> values = Collections.nCopies(outline.parameters(), Parameters.sample(PgType.INT4));
            List<Flavour> flavours = Collections.nCopies(values.size(), Flavour.PLAIN);
            switch (outline.keyword(0)) {
                case "SELECT" -> {
                    if (Sandbox.answers(outline)) {
                        CatalogQuery.translate(outline.with(values, flavours), Set.of("pg_class"), SessionFacts.NONE);
                        return;
                    }
                    ReadPlanner planner = new ReadPlanner(outline.text());
                    planner.impliedTypes(COLUMNS);
                    planner.plan(
                            new ReadPlanner.Input(
                                    COLUMNS.stream()
                                            .map(column -> column.value().type())
                                            .toList(),
                                    COLUMNS,
                                    Collections.nCopies(COLUMNS.size(), Flavour.PLAIN)),
                            new ReadPlanner.Constants(values, SessionFacts.NONE, () -> 0));
                }
                case "SET" -> new Settings(Map.of(), Caller.ANYONE, new Replies()).set(outline);
                default -> Outline.insertedRows(outline.with(values, flavours));
            }
        } catch (MillraceException refusal) {
            throw PgException.of(refusal);
        }
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
