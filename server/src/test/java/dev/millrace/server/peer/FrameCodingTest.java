package dev.millrace.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.fuzz.Fuzzer;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.Address;
import dev.millrace.testkit.OwnHeap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameCodingTest {
    private static SendBudget budgetOf(long bytes) {
        return new SendBudget(new MemoryAccount(bytes * 100 / 3 + 1).share(MemoryUse.FRAMES), 1);
    }

    private static final Address SENDER = Address.parse("127.0.0.1:7400");

    /** Their checksums are 0 and -1, so the extreme numbers that the fuzzer writes can spell them out in full. */
    private static final List<Bytes> SOUND_BY_CHANCE = List.of(Bytes.EMPTY, Bytes.of(new byte[] {-1, -1, -1, -1}));

    private final List<Bytes> received = new ArrayList<>();
    private final FrameReader reader = new FrameReader((from, frame) -> {
        assertThat(from).isEqualTo(SENDER.toString());
        received.add(frame);
    });

    @Test
    void framesSurviveBeingCutAnywhere() throws ProtocolException {
        Random random = new Random(2);
        List<Bytes> frames = new ArrayList<>();
        for (int index = 0; index < 3000; index++) {
            byte[] frame =
                    new byte[index % 500 == 7 ? random.nextInt(3 << 20) : random.nextInt(3) * random.nextInt(400)];
            random.nextBytes(frame);
            frames.add(Bytes.of(frame));
        }
        ByteBuf stream = encode(frames);
        while (stream.isReadable()) {
            reader.read(stream.readSlice(
                    Math.min(stream.readableBytes(), 1 + random.nextInt(random.nextBoolean() ? 9 : 5000))));
        }
        assertThat(received).isEqualTo(frames);
    }

    @Test
    @OwnHeap(mib = 64)
    void aFrameThatTheHeapHasNoRoomForIsLostAndTheNextIsNot() throws ProtocolException {
        int length = 100 << 20;
        byte[] part = new byte[70_000];
        reader.read(Wire.greeting(SENDER).writeInt(length).writeInt(0));
        for (int left = length; left > part.length; left -= part.length) {
            reader.read(Unpooled.wrappedBuffer(part));
        }
        Bytes next = Bytes.of(new byte[] {1, 2, 3});
        ByteBuf rest = Unpooled.buffer().writeZero(length % part.length);
        Wire.writeHeader(next, rest);
        reader.read(rest.writeBytes(next.array()));
        assertThat(received).containsExactly(next);
    }

    @Test
    void aChangedFrameIsNeverDelivered() {
        ByteBuf stream = encode(List.of(Bytes.of(new byte[100])));
        stream.setByte(stream.writerIndex() - 1, 1);
        assertThatThrownBy(() -> reader.read(stream))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("checksum");
        assertThat(received).isEmpty();
    }

    @Test
    void aDamagedConnectionGivesOnlyFramesThatWereSent() {
        Fuzzer.refusing(ProtocolException.class).run(20_000, random -> {
            List<Bytes> frames = Stream.generate(() -> new ByteWriter()
                            .putUnsigned(random.nextLong() >>> random.nextInt(Long.SIZE))
                            .view())
                    .limit(1 + random.nextInt(4))
                    .toList();
            return new Fuzzer.Case(ByteBufUtil.getBytes(encode(frames)), input -> {
                FrameReader fresh = new FrameReader(
                        (from, frame) -> assertThat(frames.contains(frame) || SOUND_BY_CHANCE.contains(frame))
                                .isTrue());
                ByteBuf stream = Unpooled.wrappedBuffer(input);
                while (stream.isReadable()) {
                    fresh.read(stream.readSlice(Math.min(stream.readableBytes(), 1 + random.nextInt(40))));
                }
            });
        });
    }

    @Test
    void refusesOtherProtocolsVersionsAndImpossibleLengths() {
        Map.of(
                        "not a Millrace node", Unpooled.copiedBuffer("GET / HTTP/1.1\r\n", StandardCharsets.US_ASCII),
                        "speaks protocol 999", Wire.greeting(SENDER).setShort(4, 999),
                        "too long", Wire.greeting(SENDER).setShort(6, 60_000),
                        "no address", Wire.greeting(SENDER).setByte(9, ' '),
                        "impossible length",
                                Wire.greeting(SENDER)
                                        .writeInt(Integer.MAX_VALUE)
                                        .writeInt(0))
                .forEach(
                        (message, stream) -> assertThatThrownBy(() -> new FrameReader((from, frame) -> {}).read(stream))
                                .isInstanceOf(ProtocolException.class)
                                .hasMessageContaining(message));
    }

    @Test
    void stuckPeersShareOneLimitAndDoNotShutOutOthers() {
        SendBudget budget = budgetOf(16 << 20);
        Bytes frame = Bytes.of(new byte[100_000]);
        List<FrameQueue> stuck =
                Stream.generate(() -> new FrameQueue(budget)).limit(10).toList();
        stuck.forEach(queue -> IntStream.range(0, 1000).forEach(count -> queue.offer(frame)));
        FrameQueue healthy = new FrameQueue(budget);
        healthy.offer(Bytes.of(new byte[20 << 20]));

        assertThat(drain(healthy).readableBytes()).isEqualTo(Wire.HEADER_BYTES + (20 << 20));
        List<Integer> held =
                stuck.stream().map(queue -> drain(queue).readableBytes()).toList();
        assertThat(held.get(0)).isBetween(7 << 20, 9 << 20);
        assertThat(held.stream().mapToInt(bytes -> bytes).sum()).isLessThan(18 << 20);
    }

    @Test
    void aFewSmallFramesWaitBehindOneThatFillsTheQueue() {
        FrameQueue queue = new FrameQueue(budgetOf(16 << 20));
        Bytes small = Bytes.of(new byte[1000]);
        for (int round = 0; round < 2; round++) {
            queue.offer(Bytes.of(new byte[20 << 20]));
            IntStream.range(0, 1000).forEach(count -> queue.offer(small));

            assertThat(drain(queue).readableBytes() - (20 << 20)).isBetween(50_000, 64 << 10);
        }
    }

    private static ByteBuf encode(List<Bytes> frames) {
        FrameQueue queue = new FrameQueue(budgetOf(256 << 20));
        frames.forEach(queue::offer);
        return Wire.greeting(SENDER).writeBytes(drain(queue));
    }

    private static ByteBuf drain(FrameQueue queue) {
        ByteBuf stream = Unpooled.buffer();
        while (!queue.isEmpty()) {
            ByteBuf chunk = queue.takeChunk(ByteBufAllocator.DEFAULT);
            stream.writeBytes(chunk);
            chunk.release();
        }
        return stream;
    }
}
