package dev.millrace.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import org.junit.jupiter.api.Test;

class EndOfSecondTest {
    private static final long MIB = 1 << 20;

    private final EndOfSecond end = new EndOfSecond();

    @Test
    void anEdenThatWouldFillUpThereIsCollectedFirst() {
        end.onPassed(100 * MIB, 160 * MIB);
        assertThat(end.needsCollection(edenWith(250))).isFalse();
        assertThat(end.needsCollection(edenWith(290))).isTrue();
    }

    @Test
    void aCollectionInTheMidstDoesNotHideHowMuchIsMade() {
        end.onPassed(100 * MIB, 160 * MIB);
        end.onPassed(340 * MIB, 40 * MIB);
        assertThat(end.needsCollection(edenWith(290))).isTrue();
    }

    @Test
    void aNodeThatFillsMostOfItsEdenThereIsLeftAlone() {
        end.onPassed(0, 200 * MIB);
        assertThat(end.needsCollection(edenWith(290))).isFalse();
    }

    private static MemoryUsage edenWith(long usedMib) {
        return new MemoryUsage(0, usedMib * MIB, 360 * MIB, -1);
    }
}
