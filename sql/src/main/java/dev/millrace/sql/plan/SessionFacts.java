package dev.millrace.sql.plan;

import dev.millrace.sql.syntax.SqlErrors;
import java.util.Locale;
import java.util.Map;
import org.antlr.v4.runtime.Token;

/**
 * What a SELECT can ask about the session that sent it.
 *
 * @param functions those that take no argument, by their names in capitals
 * @param settings by their names in small letters
 */
public record SessionFacts(Map<String, String> functions, Map<String, String> settings) {
    public static final SessionFacts NONE = new SessionFacts(Map.of(), Map.of());

    public String setting(String name, Token place) {
        String value = settings.get(name.toLowerCase(Locale.ROOT));
        if (value == null) {
            throw SqlErrors.bad(place, "there is no setting " + SqlErrors.quote(name));
        }
        return value;
    }
}
