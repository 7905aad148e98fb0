package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    /** Linux's default. Other systems start higher. */
    private static final int FIRST_OUTGOING_PORT = 32_768;

    @Test
    void noOutgoingConnectionAndNoOtherCallerIsGivenTheSamePorts() {
        int first = FreePorts.address().port();
        int second = FreePorts.address().port();

        assertThat(Math.max(first, second) + 1).isLessThan(FIRST_OUTGOING_PORT);
        assertThat(Math.abs(first - second)).isGreaterThan(1);
    }

    @Test
    void aPortIsSpokenForBeforeAnythingListensOnIt() {
        int port = FreePorts.inARow(1);

        assertThatThrownBy(() -> new DatagramSocket(port, InetAddress.getLoopbackAddress()).close())
                .isInstanceOf(BindException.class);
    }

    @Test
    void itPassesALongRunThatAnotherProcessHasClaimed() {
        int first = FreePorts.inARow(1);
        List<DatagramSocket> claims = new ArrayList<>();
        for (int port = first + 1; port <= first + 200; port++) {
            try {
                claims.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            } catch (SocketException claimed) {
                // That serves as well.
            }
        }
        try {
            assertThat(claims).map(DatagramSocket::getLocalPort).doesNotContain(FreePorts.inARow(1));
        } finally {
            claims.forEach(DatagramSocket::close);
        }
    }
}
