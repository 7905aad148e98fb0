package dev.millrace.engine.window;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InternerTest {
    private final Interner<String, Object> interner = new Interner<>();

    @Test
    void aValueIsSharedUntilItsLastUserHasGoneAndNoLonger() {
        Object first = share();
        assertThat(share()).isSameAs(first);
        interner.release("key");
        assertThat(share()).isSameAs(first);
        interner.release("key");
        interner.release("key");
        assertThat(share()).isNotSameAs(first);
    }

    private Object share() {
        return interner.share("key", key -> new Object());
    }
}
