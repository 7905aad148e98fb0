package dev.millrace.cluster.sinks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.fuzz.Fuzzer;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StraysTest {
    private static final Seal SEAL = new Seal(1, "off", 0);
    private static final byte[] LIST = ("["
                    + String.join(
                            ",",
                            alert("due", SEAL.on(labels("due"))),
                            alert("another cluster's", new Seal(2, "off", 0).on(labels("another cluster's"))),
                            alert("relabelled", SEAL.on(labels("by a proxy"))),
                            alert("\u00e9", SEAL.on(labels("\u00e9"))),
                            alert("second", SEAL.on(labels("second"))))
                    + "]")
            .getBytes(UTF_8);

    @Test
    void onlyItsOwnAlertsThatAreNotDueAreStraysWhereverTheListIsCut() {
        Strays strays = strays(10_000);
        for (byte next : LIST) {
            strays.read(new byte[] {next});
        }
        assertThat(strays.next()).isEqualTo(labels("\u00e9"));
        assertThat(strays.next()).isEqualTo(labels("second"));
        assertThat(strays.isEmpty()).isTrue();
        assertThat(strays.isFull()).isFalse();
    }

    @Test
    void itKeepsWhatItHasFoundWhenItRunsOutOfRoom() {
        Strays strays = strays(400);
        assertThatThrownBy(() -> strays.read(LIST)).hasMessageContaining("no room");
        assertThat(strays.isFull()).isTrue();
        assertThat(strays.next()).isEqualTo(labels("\u00e9"));
    }

    @Test
    void aHundredBytesForEachAreRoomEnough() {
        String list = IntStream.range(0, 10_000)
                .mapToObj(key -> alert("" + key, SEAL.on(labels("" + key))))
                .collect(Collectors.joining(",", "[", "]"));
        Strays strays = strays(1_000_000);
        strays.read(list.getBytes(UTF_8));
        IntStream.range(0, 10_000).forEach(key -> assertThat(strays.next()).isEqualTo(labels("" + key)));
    }

    @Test
    void bytesThatComeAfterTheListWasGivenUpAddNone() {
        Strays strays = strays(10_000);
        strays.endList();
        strays.read(LIST);
        assertThat(strays.isEmpty()).isTrue();
    }

    @Test
    void aDamagedListIsReadOrRefused() {
        Fuzzer.refusing(UncheckedIOException.class)
                .run(
                        5_000,
                        random -> new Fuzzer.Case(LIST, list -> strays(10_000).read(list)));
    }

    private static Strays strays(long limitBytes) {
        return new Strays(SEAL, () -> LongStream.of(SEAL.on(labels("due"))), limitBytes);
    }

    private static Map<String, String> labels(String key) {
        return Map.of("k", key, "alertname", "off");
    }

    private static String alert(String key, long seal) {
        return """
                {"annotations": {"at": "1", "generatorURL": "x"}, "receivers": [{"name": "pager"}], "status": {"silencedBy": ["a"]},
                 "generatorURL": "%s", "labels": {"alertname": "off", "k": "%s"}}
                """.formatted(Seal.spell(seal), key);
    }
}
