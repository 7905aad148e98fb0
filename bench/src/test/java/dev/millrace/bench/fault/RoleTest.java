package dev.millrace.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoleTest {
    private static final String STATUS = """
            {"nodes": [
              {"address": "a", "state": "up", "roles": ["leader", "voter", "owner"], "records_entered": 5},
              {"address": "b", "state": "up", "roles": ["voter", "owner"], "records_entered": 9},
              {"address": "c", "state": "up", "roles": ["voter"], "records_entered": 1},
              {"address": "d", "state": "down", "roles": ["relay"], "records_entered": 99}]}""";

    @Test
    void aimsOnlyAtLiveNodesInTheRole() {
        assertThat(Role.LEADER.candidates(STATUS)).containsExactly("a");
        assertThat(Role.OWNER.candidates(STATUS)).containsExactly("a", "b");
        assertThat(Role.ENTRY.candidates(STATUS)).containsExactly("b");
        assertThat(Role.HOLDER.candidates(STATUS)).containsExactly("c");
        assertThat(Role.RELAY.candidates(STATUS)).isEmpty();
        assertThat(Role.ANY.candidates(STATUS)).containsExactly("a", "b", "c");
    }
}
