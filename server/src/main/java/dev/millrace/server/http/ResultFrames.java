package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.WindowFrames;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes a subscription's windows as {@link WindowFrames}, and leaves its other lines to {@link ResultText}. */
final class ResultFrames {
    private static final int FEW_BYTES = 1 << 10;

    private final Long2IntMap numbers = new Long2IntOpenHashMap();
    private final ByteWriter head = new ByteWriter();
    private long bytesToCome;
    private @Nullable RawText rows;

    /** False, having written nothing, if the last line is out. */
    boolean writeMore(JsonGenerator out) throws IOException {
        rows = rows != null && rows.writeNext(out) ? rows : null;
        return rows != null;
    }

    /** False if the line must be written as text. */
    boolean begin(ResultLine line, JsonGenerator out) throws IOException {
        if (bytesToCome > 0) {
            if (!(line instanceof ResultLine.MoreRows more)) {
                throw ResultText.cutOff();
            }
            bytesToCome -= more.rows().length();
            rows = new RawText(more.rows());
            return true;
        }
        if (!(line instanceof ResultLine.Window window)
                || window.rows().length() + window.moreBytes() > WindowFrames.MOST_ROWS_BYTES) {
            return false;
        }
        head.truncate(0);
        int number = numbers.getOrDefault(window.query().id(), -1);
        if (number < 0) {
            number = numbers.size();
            numbers.put(window.query().id(), number);
            new WindowFrames.Query(
                            window.query().name().written(), window.query().columnNames())
                    .write(head);
        }
        bytesToCome = window.moreBytes();
        new WindowFrames.Head(number, window.start(), window.end(), window.isPartial(), window.gap(), window.rowCount())
                .write((int) (window.rows().length() + bytesToCome), head);
        if (window.rows().length() <= FEW_BYTES) {
            head.putRaw(window.rows());
        } else {
            rows = new RawText(window.rows());
        }
        RawText.write(head.view(), out);
        return true;
    }
}
