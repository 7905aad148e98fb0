package dev.millrace.records.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Condition;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.text.LineProtocol.Rejected;
import dev.millrace.records.text.LineProtocol.Sorted;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In these points, {@code @} stands for the leading digits of a stamp. */
class PointFingerprintsTest {
    private static final Name M = Name.unquoted("m");
    private static final Schema LENIENT = new Schema(LineProtocolTest.SCHEMA.columns(), true);

    private long deliveries;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            m,a=1,b=2 x=1,y=2 @ | m,b=2,a=1 y=2,x=1 @
            m kw=2.50,x=3.0 @   | m kw=2.5,x=3   @
            m kw=0.00001 @      | m kw=1e-05 @
            m kw=12500000 @     | m kw=1.25E7 @
            m kw=100,x=-7,y=0 @ | m kw=100i,x=-7i,y=-0i @
            m kw=17,x=3u @      | m kw=17i,x=003 @
            m kw=0.1,x=-0.0 @   | m kw=0.10000000000000001,x=0 @
            m ok=t,x=FALSE @    | m ok=True,x=f @
            """)
    void spellingsOfOnePointAgree(String one, String other) {
        assertThat(taken(one, "s")).isEqualTo(taken(other, "s"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            m,host=a id=1 @000000000 | m,host=b id=1 @000000000
            m id=1 @000000000        | m id=1 @000000001
            m id=1 @000000000        | M id=1 @000000000
            m id=1 @000000000        | m id=10 @000000000
            m x=1.5e1 @000000000     | m x=1.5e10 @000000000
            m x=1 @000000000         | m x="1" @000000000
            m x=9007199254740993i @000000000 | m x=9007199254740992i @000000000
            m x=0.1 @000000000       | m x=0.10000000000000002 @000000000
            m x=t @000000000         | m x=f @000000000
            m x=t @000000000         | m x=tx @000000000
            m x=1,y=2 @000000000     | m x=2,y=1 @000000000
            m,x=1 y=2 @000000000     | m,y=2 x=1 @000000000
            """)
    void pointsThatDifferAnywhereDisagreeEvenIfTheirRowsAreEqual(String one, String other) {
        assertThat(taken(one, "ns")).isNotEqualTo(taken(other, "ns"));
    }

    @Test
    void aStampIsItsInstantAndNotItsDigits() {
        assertThat(taken("m id=1 @", "s"))
                .isEqualTo(taken("m id=1 @000", "ms"))
                .isEqualTo(taken("m id=1 @000000000", "ns"))
                .isNotEqualTo(taken("m id=1 @00", "ms"));
    }

    @Test
    void theSumOfABodyTellsWhichStampWentWithWhichField() {
        assertThat(taken("m id=1 1801384201\nm id=2 @", "s").summed())
                .isEqualTo(taken("m id=2 @\nm id=1 1801384201", "s").summed())
                .isNotEqualTo(taken("m id=1 @\nm id=2 1801384201", "s").summed());
    }

    @Test
    void anUnstampedPointIsLikeNoOther() {
        String body = "m id=1 @\nm id=2\nm id=2";
        Condition.Points first = taken(body, "s");
        Condition.Points again = taken(body, "s");
        assertThat(of(first, 0)).isEqualTo(of(again, 0));
        assertThat(of(first, 1)).isNotIn(of(first, 2), of(again, 1), of(again, 2));
    }

    @Test
    void aPointsPlaceIsItsTagsAndItsStamp() {
        assertThat(placesOf("m,a=1,b=2 id=1 @"))
                .isEqualTo(placesOf("M,b=2,a=1 id=2,kw=3 @"))
                .isNotIn(placesOf("m,a=2,b=1 id=1 @"), placesOf("m,a=1 id=1 @"), placesOf("m,a=1,b=2 id=1 1801384201"));
    }

    /** The series and the stamp of its one line. */
    private List<Long> placesOf(String body) {
        ByteReader places = new ByteReader(
                sort(body, "s", LENIENT).rows().get(M).condition().places());
        return List.of(places.getLong(), places.getSigned());
    }

    @Test
    void aRejectedPointIsKnownIfItHasAStampButNotAsTheRowThatItBecomes() {
        assertThat(rejected("m,host=a id=1 @").points())
                .isEqualTo(rejected("m,host=a id=1 @").points())
                .isNotEqualTo(taken("m,host=a id=1 @", "s"));
        assertThat(rejected("m id= @").points()).isNotNull();
        assertThat(rejected("m id=").points()).isNull();
    }

    @Test
    void aStampInMinutesIsTheSameAsInSeconds() {
        assertThat(taken("m id=1 30023070", "m")).isEqualTo(taken("m id=1 @", "s"));
    }

    private static Bytes of(Condition.Points points, int row) {
        return points.fingerprints().slice(row * Condition.Points.BYTES_EACH, Condition.Points.BYTES_EACH);
    }

    private Condition.Points taken(String body, String precision) {
        return sort(body, precision, LENIENT).rows().get(M).condition().lines();
    }

    private Rejected rejected(String body) {
        return sort(body, "s", LineProtocolTest.SCHEMA).rejected().get(M);
    }

    private Sorted sort(String body, String precision, Schema schema) {
        LineProtocol.Target target = new LineProtocol.Target(M, schema);
        LineProtocol.Delivery delivery = new LineProtocol.Delivery(
                Bytes.of(body.replace("@", "1801384200").getBytes(UTF_8)),
                Precision.named(precision),
                "test",
                new UUID(0, deliveries++),
                false);
        return LineProtocol.sort(delivery, Map.of("m", target, "M", target), 0);
    }
}
