package dev.millrace.server.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.BooleanSupplier;

/** Sizes a channel's reads as usual, but keeps them small while a condition holds. */
@SuppressWarnings("deprecation") // Netty's own allocators still give the older kind of handle.
final class LimitedReads extends RecvByteBufAllocator.DelegatingHandle implements RecvByteBufAllocator.ExtendedHandle {
    private final BooleanSupplier isLimited;
    private final int bytes;

    LimitedReads(BooleanSupplier isLimited, int bytes, RecvByteBufAllocator usual) {
        super(usual.newHandle());
        this.isLimited = isLimited;
        this.bytes = bytes;
    }

    @Override
    public int guess() {
        return isLimited.getAsBoolean() ? Math.min(bytes, super.guess()) : super.guess();
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
        return allocator.ioBuffer(guess());
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
        return ((RecvByteBufAllocator.ExtendedHandle) delegate()).continueReading(mayHaveMore);
    }
}
