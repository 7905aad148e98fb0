package dev.millrace.cluster.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CasesTest {
    sealed interface Switch permits Opened, Closed {}

    record Opened() implements Switch {}

    record Closed() implements Switch {}

    @Test
    void aForgottenCaseFailsBeforeAnyValueComes() {
        assertThatThrownBy(() -> Cases.of(Switch.class, cases -> cases.ignore(Opened.class)))
                .hasMessageContaining("Closed");
    }

    @Test
    void theActionsOfACaseRunInTheirOrder() {
        List<String> done = new ArrayList<>();
        Cases<Switch> table = Cases.of(Switch.class, cases -> {
            cases.on(Opened.class, opened -> done.add("first"));
            cases.on(Closed.class, closed -> done.add("other"));
            cases.on(Opened.class, opened -> done.add("second"));
        });

        table.accept(new Opened());

        assertThat(done).containsExactly("first", "second");
    }
}
