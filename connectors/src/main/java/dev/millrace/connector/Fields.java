package dev.millrace.connector;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.millrace.records.Schema;
import dev.millrace.records.text.Dialect;
import dev.millrace.records.text.JsonMessages;
import java.util.List;

/** How the fields of a connector's messages become columns: by name, apart from those that {@code --column} gives. */
public record Fields(Dialect dialect) {
    public static final Fields BY_NAME = new Fields(List.of());
    public static final int MOST_MESSAGE_BYTES = 8 << 20;
    public static final String TOO_LARGE = "the message is over the limit of " + MOST_MESSAGE_BYTES + " bytes";

    public Fields(List<Dialect.Source> sources) {
        this(Dialect.ofMessages(sources, null));
    }

    public List<Dialect.Source> sources() {
        return dialect.sources();
    }

    public JsonMessages readerOf(Schema schema, boolean refusesDays) {
        return new JsonMessages(schema, dialect, refusesDays);
    }

    /** As a JSON string. */
    public static String quoted(String text) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }

    void checkAreIn(Schema schema) {
        for (Dialect.Source source : sources()) {
            if (!source.isOf(schema)) {
                throw new ConnectorFailure("--column names " + source.column() + ", and there is no such column");
            }
        }
        var unused = readerOf(schema, false); // It refuses sources that contradict each other.
    }
}
