package dev.millrace.sql.syntax;

import dev.millrace.records.MillraceException;
import dev.millrace.sql.syntax.SqlParser.JoinContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Refuses the kinds of join that other dialects have. The grammar would take the word before JOIN for an alias, and give an inner join. */
public final class ForeignJoins {
    private static final Set<String> BY_TIME =
            Set.of("ASOF", "LT", "SPLICE", "HORIZON", "WINDOW", "TEMPORAL", "INTERVAL");
    private static final Set<String> OTHERS = Set.of(
            "ANTI",
            "EXCEPTION",
            "SEMI",
            "ANY",
            "OUTER",
            "FULL",
            "RIGHT",
            "CROSS",
            "NATURAL",
            "UNION",
            "LATERAL",
            "ARRAY",
            "POSITIONAL",
            "PASTE");

    /** As in ASOF LEFT OUTER JOIN. */
    private static final int MOST_WORDS_AFTER = 3;

    private ForeignJoins() {}

    /** For the alias before a join. Such a word is one only after AS, in quotes, or if its query puts it in front of a column. */
    public static void check(NameContext alias, JoinContext next) {
        ParserRuleContext query = alias.getParent();
        // The one dialect that has an LT JOIN has no USING.
        boolean isLeftTable = Tokens.keyword(alias.start).equals("LT") && next.on == null;
        if (isKind(alias.start)
                && !isLeftTable
                && query.getToken(SqlLexer.AS, 0) == null
                && !isQualifierIn(query, alias)) {
            throw refusal(alias.start);
        }
    }

    /** For a statement that the parser could not read at or just after this token. Null unless it names such a join. */
    static @Nullable MillraceException at(Token suspect, TokenStream tokens) {
        int rest = suspect.getTokenIndex() + 1 - tokens.index();
        // LA counts from 1 ahead and from -1 back.
        boolean precedesJoin = IntStream.range(rest, rest + MOST_WORDS_AFTER)
                .anyMatch(ahead -> tokens.LA(ahead < 0 ? ahead : ahead + 1) == SqlLexer.JOIN);
        return isKind(suspect) && precedesJoin ? refusal(suspect) : null;
    }

    private static boolean isKind(Token word) {
        return BY_TIME.contains(Tokens.keyword(word)) || OTHERS.contains(Tokens.keyword(word));
    }

    private static boolean isQualifierIn(ParserRuleContext query, NameContext alias) {
        String key = Tokens.name(alias).key();
        return Trees.findAllRuleNodes(query, SqlParser.RULE_value).stream()
                .anyMatch(value -> value instanceof ReferenceContext reference
                        && reference.qualifier != null
                        && Tokens.name(reference.qualifier).key().equals(key));
    }

    private static MillraceException refusal(Token word) {
        String kind = Tokens.keyword(word);
        String remedy = switch (kind) {
            case "ANTI", "EXCEPTION" ->
                "for the rows with no partner, write a LEFT JOIN b ON b.key = a.key WHERE b.key IS NULL";
            case "SEMI", "ANY" ->
                "use JOIN, which gives each row once if the other side is a table or is grouped by the key";
            default ->
                BY_TIME.contains(kind)
                        ? "keep the latest values in a table and JOIN that, or join the LAST_VALUE of a HOP by window_end"
                        : "use JOIN or LEFT JOIN";
        };
        return SqlErrors.bad(word, kind + " JOIN is not supported; " + remedy);
    }
}
