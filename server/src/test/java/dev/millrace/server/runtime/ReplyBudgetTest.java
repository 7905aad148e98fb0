package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplyBudgetTest {
    private static final long MB = 1_000_000;

    private final AtomicLong nowMs = new AtomicLong();
    private final MemoryAccount account = new MemoryAccount(1000 * MB);
    private final ReplyBudget budget = new ReplyBudget(account, nowMs::get);
    private final List<String> ended = new CopyOnWriteArrayList<>();

    @Test
    void aStalledReaderStaysUntilItsMemoryIsWanted() {
        reader("small", MB).awaitClient();
        reader("large", 25 * MB).awaitClient();
        pass(60_000);
        assertThat(ended).isEmpty();
        reader("new", 20 * MB);
        assertThat(ended).containsExactly("large");
        assertThat(account.share(MemoryUse.REPLIES).usedBytes()).isEqualTo(21 * MB);
    }

    @Test
    void aTrickleIsAStallButSteadyReadingIsNot() {
        ReplyBudget.Reader steady = reader("steady", 40 * MB);
        ReplyBudget.Reader trickling = reader("trickling", 20 * MB);
        for (int second = 0; second < 10; second++) {
            steady.awaitClient();
            trickling.awaitClient();
            pass(1000);
            steady.onTaken(200_000);
            trickling.onTaken(10_000);
        }
        assertThat(ended).containsExactly("trickling");
    }

    @Test
    void whileReadersFillTheShareOnlySmallRepliesBegin() {
        reader("first", 40 * MB);
        ReplyBudget.Reader second = reader("second", 0);
        second.checkRoomFor(100_000);
        assertThatThrownBy(() -> second.checkRoomFor(MB)).hasMessageContaining("too much at once");
    }

    @Test
    void memoryThatCouldNotBeRefusedIsBoundedToo() {
        IntStream.range(0, 20).forEach(number -> reader("reader", 25 * MB));
        assertThat(account.share(MemoryUse.REPLIES).usedBytes()).isEqualTo(75 * MB);
    }

    @Test
    void oneReadersCursorsShareOneLimit() {
        ReplyBudget.Reader session = reader("session", 0);
        session.newPart().reserve(30 * MB);
        ReplyBudget.Part second = session.newPart();
        second.reserve(30 * MB);
        assertThatThrownBy(() -> session.newPart().reserve(30 * MB)).hasMessageContaining("for one client");
        second.resize(0);
        session.newPart().reserve(30 * MB);
    }

    private ReplyBudget.Reader reader(String name, long bytes) {
        ReplyBudget.Reader reader = budget.newReader(() -> ended.add(name));
        reader.newPart().resize(bytes);
        return reader;
    }

    private void pass(long spanMs) {
        nowMs.addAndGet(spanMs);
        budget.relieve();
    }
}
