package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Notice;
import dev.millrace.records.ToldStretches;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ToldTest {
    @Test
    void eachMomentIsToldOnceForEachCauseHoweverItsStretchesAreCut() {
        Random random = new Random(1);
        Told told = Told.NOTHING.plusStopOf(7);
        BitSet expected = new BitSet();
        BitSet written = new BitSet();
        for (int round = 0; round < 300; round++) {
            Notice.Cause cause = random.nextBoolean() ? Notice.Cause.LOST : Notice.Cause.DELAYED;
            int shift = cause == Notice.Cause.LOST ? 2000 : 0;
            int from = random.nextInt(1000);
            int to = from + 1 + random.nextInt(20);
            expected.set(shift + from, shift + to);
            for (Notice news : told.newsIn(new Notice(cause, from, to, 0))) {
                assertThat(written.get(shift + (int) news.from(), shift + (int) news.to())
                                .isEmpty())
                        .isTrue();
                written.set(shift + (int) news.from(), shift + (int) news.to());
                told = Told.parse(told.plus(news).text());
            }
            assertThat(written).isEqualTo(expected);
        }
        assertThat(told.stoppedLife()).isEqualTo(7);
    }

    @Test
    void aLossThatReachesOnwardIsToldOnceEvenInsideAnother() {
        Notice onward = new Notice(Notice.Cause.LOST, 20, 30, 0, 0, true);
        ToldStretches told = ToldStretches.NONE.plus(new Notice(Notice.Cause.LOST, 10, 40, 0));

        assertThat(told.newsIn(onward)).containsExactly(onward);
        String saved = new Told(-1, told.plus(onward)).text();
        assertThat(Told.parse(saved).stretches().newsIn(onward)).isEmpty();
    }
}
