package dev.millrace.cli.storm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class CoresTest {
    @Test
    void leavesTheDriverTheCoresThatNodesDoNotHave() {
        assertThat(Cores.others("0-7,12", "0-3,6")).isEqualTo("4,5,7,12");
    }

    @Test
    void sharesWhenNoCoreIsLeft() {
        assertThat(Cores.others("0-1", "0-7")).isEqualTo("0-1");
    }

    @Test
    void namesAListThatItCannotRead() {
        assertThatThrownBy(() -> Cores.others("0-7", "3-1")).hasMessageContaining("'3-1'");
    }
}
