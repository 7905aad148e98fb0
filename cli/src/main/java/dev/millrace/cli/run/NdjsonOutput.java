package dev.millrace.cli.run;

import com.fasterxml.jackson.core.SerializableString;
import dev.millrace.cli.output.JsonText;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.text.WindowJson;
import dev.millrace.records.wire.ByteReader;
import java.io.PrintWriter;

/** One line for each window, as a subscription gives them. */
final class NdjsonOutput implements Output {
    private final PrintWriter out;

    NdjsonOutput(PrintWriter out) {
        this.out = out;
    }

    @Override
    public void write(ResultWindow window) {
        if (window.isLoss()) {
            out.print(JsonText.of(json -> {
                WindowJson.writeLoss(window.shape().name(), window.start(), window.end(), json);
                json.writeRaw('\n');
            }));
            return;
        }
        SerializableString[] names =
                JsonValues.fieldNames(window.shape().query().columnNames());
        out.print(JsonText.of(json -> {
            WindowJson.startWindow(
                    window.shape().name(), window.start(), window.end(), window.partial(), window.gap(), json);
            json.writeArrayFieldStart("rows");
            ByteReader values = new ByteReader(window.rows());
            for (int row = 0; row < window.rowCount(); row++) {
                JsonValues.writeResultRow(names, values, json);
            }
            json.writeEndArray();
            json.writeEndObject();
            json.writeRaw('\n');
        }));
    }

    @Override
    public boolean timesEveryLine() {
        return true;
    }

    @Override
    public void finish() {}
}
