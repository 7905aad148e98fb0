package dev.millrace.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CallersTest {
    private final Callers callers = new Callers();

    @Test
    void aFewHundredAreTooManyOnlyWhileACrowdIsHeld() {
        callers.countServed(333);
        assertThat(callers.areTooMany(1, 0)).isFalse();
        callers.countHeld(5000);
        assertThat(callers.areTooMany(1, 0)).isTrue();
        assertThat(callers.areTooMany(2, 0)).isFalse();
        callers.countHeld(-5000);
        assertThat(callers.areACrowd(1, 0)).isFalse();
    }

    @Test
    void thoseThatPreferToWaitAndAreInLineAreNoCrowd() {
        callers.countServed(5000);
        assertThat(callers.areTooMany(1, 0)).isTrue();
        assertThat(callers.areTooMany(1, 4500)).isFalse();
    }
}
