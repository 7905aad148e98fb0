package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.WindowsClaim;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Every node must apply what is in the log, so a table's rows get in only if the tables have room for them. */
public final class TableRoom {
    private TableRoom() {}

    /** Null if a load of so many bytes fits, and leaves this node's windows their room. The leader paces those that add no key. */
    static @Nullable MillraceException refusalOfLoad(long bytes, MemoryAccount memory, BooleanSupplier addsNoKey) {
        MemoryAccount.Share tables = memory.share(MemoryUse.TABLES);
        MillraceException refusal = refusalOf(bytes, tables);
        if (refusal != null) {
            return refusal;
        }
        WindowsClaim claim = WindowsClaim.of(memory);
        MillraceException crowding = claim.refusalOf(tables.usedBytes() + bytes);
        return crowding == null || (bytes <= claim.updatesBytes() && addsNoKey.getAsBoolean()) ? null : crowding;
    }

    /** Null if so many more bytes fit. */
    public static @Nullable MillraceException refusalOf(long bytes, MemoryAccount.Share tables) {
        if (tables.usedBytes() + bytes <= tables.limitBytes()) {
            return null;
        }
        return new MillraceException(
                ErrorCode.LIMIT_EXCEEDED,
                "tables take " + (tables.usedBytes() >> 20) + " MiB and these rows need " + ((bytes >> 20) + 1)
                        + " at most, past the limit of " + (tables.limitBytes() >> 20)
                        + " MiB that this node's heap has for them; send fewer at once, delete rows with SQL,"
                        + " or give the nodes more memory");
    }
}
