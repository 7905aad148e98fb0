package dev.millrace.server.http;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.WindowFrames;
import dev.millrace.records.wire.ByteWriter;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Writes a subscription's windows as {@link WindowFrames}, and leaves its other lines to {@link ResultText}. */
final class ResultFrames {
    private final LineStream stream;
    private final Map<Long, Integer> numbers = new HashMap<>();
    private final ByteWriter head = new ByteWriter();
    private long bytesToCome;

    ResultFrames(LineStream stream) {
        this.stream = stream;
    }

    /** False if the line must be written as text. */
    boolean write(ResultLine line) throws IOException {
        if (bytesToCome > 0) {
            if (!(line instanceof ResultLine.MoreRows more)) {
                throw ResultText.cutOff();
            }
            bytesToCome -= more.rows().length();
            stream.writeRaw(more.rows());
            return true;
        }
        if (!(line instanceof ResultLine.Window window)
                || window.rows().length() + window.moreBytes() > WindowFrames.MOST_ROWS_BYTES) {
            return false;
        }
        head.truncate(0);
        Integer number = numbers.get(window.query().id());
        if (number == null) {
            number = numbers.size();
            numbers.put(window.query().id(), number);
            new WindowFrames.Query(
                            window.query().name().written(), window.query().columnNames())
                    .write(head);
        }
        bytesToCome = window.moreBytes();
        new WindowFrames.Head(number, window.start(), window.end(), window.isPartial(), window.gap(), window.rowCount())
                .write((int) (window.rows().length() + bytesToCome), head);
        stream.writeRaw(head.view());
        stream.writeRaw(window.rows());
        return true;
    }
}
