package dev.millrace.sql.syntax;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;

/**
 * One statement of a {@link RuleSet}, as the lexer sees it. Any OR REPLACE or IF NOT EXISTS has been taken out.
 *
 * @param head its first two words
 * @param body the rest, from the name on
 * @param origin where the body begins
 */
public record Rule(Kind kind, String head, Name name, String body, Splice.Origin origin) {
    public enum Kind {
        /** Or a table. */
        STREAM,
        STREAM_CHANGE,

        /** Or an alarm. */
        QUERY,
        OWNER,
        SINK,
        SINK_ORDER,
        TEAM
    }

    public enum Likeness {
        SAME,
        /** It differs only in the case of words, one of which may name a column of the results. */
        MAY_RENAME,
        OTHER
    }

    /** Such as "alarm". */
    public String noun() {
        return head.substring(head.indexOf(' ') + 1).toLowerCase(Locale.ROOT);
    }

    public void addTo(Splice request, boolean orReplace) {
        request.add(orReplace ? head.replace(" ", " OR REPLACE ") : head, new Splice.Origin("", origin.line(), 0));
        request.add(body + ";", origin);
    }

    public MillraceException refusal(ErrorCode code, String cause) {
        return new MillraceException(code, "line " + origin.line() + ": " + cause);
    }

    /** With blanks in that option's place, so that a fault is found where it was written. */
    public Rule withoutBackfill() {
        List<? extends Token> tokens = tokensOf(body);
        Set<Token> kept = new HashSet<>(withoutBackfill(tokens));
        StringBuilder text = new StringBuilder(body);
        tokens.stream()
                .filter(token -> !kept.contains(token))
                .forEach(token -> text.replace(
                        token.getStartIndex(),
                        token.getStopIndex() + 1,
                        token.getText().replaceAll("[^\\n]", " ")));
        return new Rule(kind, head, name, text.toString(), origin);
    }

    /** How a query's stored text compares, apart from layout, comments and its backfill. */
    public Likeness likenessTo(String stored, List<String> columnNames) {
        String own = head + " " + body;
        if (own.equals(stored)) {
            return Likeness.SAME;
        }
        List<? extends Token> these = withoutBackfill(tokensOf(own));
        List<? extends Token> those = withoutBackfill(tokensOf(stored));
        if (these.size() != those.size()) {
            return Likeness.OTHER;
        }
        Likeness likeness = Likeness.SAME;
        for (int at = 0; at < these.size(); at++) {
            Token word = these.get(at);
            Token storedWord = those.get(at);
            if (!keyOf(word).equals(keyOf(storedWord)) || word.getType() != storedWord.getType()) {
                return Likeness.OTHER;
            } else if (!word.getText().equals(storedWord.getText()) && columnNames.contains(storedWord.getText())) {
                likeness = Likeness.MAY_RENAME;
            }
        }
        return likeness;
    }

    /** Whether two texts differ only in layout, comments and the case of words. */
    public static boolean haveSameWords(String one, String other) {
        return tokensOf(one).stream()
                .map(Rule::keyOf)
                .toList()
                .equals(tokensOf(other).stream().map(Rule::keyOf).toList());
    }

    /** Whether a select list has a {@code *}, whose meaning grows with its stream. */
    public boolean selectsAll() {
        List<? extends Token> tokens = body.contains("*") ? tokensOf(body) : List.of();
        return IntStream.range(1, tokens.size())
                .anyMatch(at -> tokens.get(at - 1).getText().equals("*")
                        && (tokens.get(at).getType() == SqlLexer.FROM
                                || tokens.get(at).getText().equals(",")));
    }

    /** Whether it has a SELECT DISTINCT, whose rows depend even on columns that nothing reads. */
    public boolean selectsDistinct() {
        List<? extends Token> tokens = tokensOf(body);
        return IntStream.range(2, tokens.size())
                .anyMatch(at -> tokens.get(at - 2).getType() == SqlLexer.SELECT
                        && tokens.get(at - 1).getType() == SqlLexer.DISTINCT
                        && tokens.get(at).getType() != SqlLexer.ON);
    }

    /** The keys, of those that are sought, of what a query reads. It is parsed only if it mentions any. */
    public List<String> reads(Predicate<String> isSought) {
        Predicate<String> isOther = isSought.and(key -> !key.equals(name.key()));
        if (tokensOf(body).stream().map(Rule::keyOf).noneMatch(isOther)) {
            return List.of();
        }
        Splice alone = new Splice();
        addTo(alone, false);
        Set<String> keys = new LinkedHashSet<>();
        try {
            addRelations(Objects.requireNonNull(new StatementReader(alone.text()).next()), Set.of(), keys);
        } catch (MillraceException fault) {
            throw alone.traced(fault);
        }
        return keys.stream().filter(isOther).toList();
    }

    /** A name from WITH hides a query's. No expression holds a relation. */
    private static void addRelations(ParseTree tree, Set<String> hidden, Set<String> keys) {
        SqlParser.NameContext read = tree instanceof SqlParser.RelationContext relation
                ? relation.name()
                : tree instanceof SqlParser.SourceContext source ? source.raised : null;
        if (read != null && !hidden.contains(Tokens.name(read).key())) {
            keys.add(Tokens.name(read).key());
        }
        Set<String> inForce = hidden;
        for (int at = 0; at < tree.getChildCount() && !(tree instanceof SqlParser.ConditionContext); at++) {
            addRelations(tree.getChild(at), inForce, keys);
            if (tree.getChild(at) instanceof SqlParser.NamedContext subquery) {
                inForce = new HashSet<>(inForce);
                inForce.add(Tokens.name(subquery.name()).key());
            }
        }
    }

    /** That option says only how a query starts. A list of options that it leaves empty goes too. */
    private static List<? extends Token> withoutBackfill(List<? extends Token> tokens) {
        boolean inOptions = false;
        for (int at = 2; at < tokens.size(); at++) {
            String before = tokens.get(at - 1).getText();
            boolean isFirst = before.equals("(") && tokens.get(at - 2).getType() == SqlLexer.WITH;
            inOptions = isFirst || (inOptions && !before.equals(")"));
            if (inOptions
                    && (isFirst || before.equals(","))
                    && keyOf(tokens.get(at)).matches("backfill|'backfill'")) {
                int end = at;
                while (end < tokens.size() - 1 && !tokens.get(end).getText().matches("[,)]")) {
                    end++;
                }
                boolean isLast = tokens.get(end).getType() == SqlLexer.CLOSE;
                List<Token> kept = new ArrayList<>(tokens);
                kept.subList(!isLast ? at : isFirst ? at - 2 : at - 1, isLast && !isFirst ? end : end + 1)
                        .clear();
                return kept;
            }
        }
        return tokens;
    }

    private static List<? extends Token> tokensOf(String text) {
        return new SqlLexer(new RequestText(text)).getAllTokens();
    }

    private static String keyOf(Token token) {
        return switch (token.getType()) {
            case SqlLexer.STRING -> token.getText();
            case SqlLexer.QUOTED_NAME -> Tokens.unquote(token);
            default -> Name.unquoted(token.getText()).key();
        };
    }
}
