package dev.millrace.sql.syntax;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** A request that begins with APPLY. Its other statements say what should exist, in any order. Most of them change nothing, so they are not parsed here. */
public record RuleSet(boolean prunes, boolean isDryRun, Afresh afresh, List<Rule> rules) {
    /** The rules that may forget what they keep for each key, by the keys of their names. */
    public record Afresh(boolean isAll, Set<String> keys) {
        public boolean allows(String key) {
            return isAll || keys.contains(key);
        }
    }

    private static final String USAGE =
            "write APPLY [PRUNE] [DRY RUN] [AFRESH name, ... | AFRESH *], a semicolon, and then the definitions";

    private static final Map<List<Integer>, Rule.Kind> KINDS = Map.ofEntries(
            Map.entry(List.of(SqlLexer.CREATE, SqlLexer.STREAM), Rule.Kind.STREAM),
            Map.entry(List.of(SqlLexer.CREATE, SqlLexer.TABLE), Rule.Kind.STREAM),
            Map.entry(List.of(SqlLexer.CREATE, SqlLexer.QUERY), Rule.Kind.QUERY),
            Map.entry(List.of(SqlLexer.CREATE, SqlLexer.ALARM), Rule.Kind.QUERY),
            Map.entry(List.of(SqlLexer.CREATE, SqlLexer.SINK), Rule.Kind.SINK),
            Map.entry(List.of(SqlLexer.ALTER, SqlLexer.STREAM), Rule.Kind.STREAM_CHANGE),
            Map.entry(List.of(SqlLexer.ALTER, SqlLexer.TABLE), Rule.Kind.STREAM_CHANGE),
            Map.entry(List.of(SqlLexer.ALTER, SqlLexer.QUERY), Rule.Kind.OWNER),
            Map.entry(List.of(SqlLexer.ALTER, SqlLexer.ALARM), Rule.Kind.OWNER),
            Map.entry(List.of(SqlLexer.ALTER, SqlLexer.SINK), Rule.Kind.SINK_ORDER),
            Map.entry(List.of(SqlLexer.ALTER, SqlLexer.TEAM), Rule.Kind.TEAM),
            Map.entry(List.of(SqlLexer.ALTER, SqlLexer.USER), Rule.Kind.TEAM),
            Map.entry(List.of(SqlLexer.ALTER, SqlLexer.ROLE), Rule.Kind.TEAM));

    private static final Set<String> OPTIONS = Set.of("", "PRUNE", "DRY RUN", "PRUNE DRY RUN", "DRY RUN PRUNE");

    /** It looks no further than a statement may be long, so a loop can ask. */
    public static boolean isIn(String request) {
        return new SqlLexer(new RequestText(request.substring(0, Math.min(request.length(), Limits.STATEMENT_BYTES))))
                        .nextToken()
                        .getType()
                == SqlLexer.APPLY;
    }

    /** Throws {@link MillraceException} if a statement is no definition, or repeats the name of another. */
    public static RuleSet read(String request) {
        StatementReader reader = new StatementReader(request);
        List<Token> apply = reader.skim();
        List<String> words = apply.stream()
                .skip(1)
                .map(Tokens::keyword)
                .takeWhile(word -> !word.equals("AFRESH"))
                .toList();
        String options = String.join(" ", words);
        if (!OPTIONS.contains(options)) {
            throw SqlErrors.bad(apply.get(1), USAGE);
        }
        Afresh afresh = afreshOf(apply.subList(1 + words.size(), apply.size()));
        List<Rule> rules = new ArrayList<>();
        Map<Rule.Kind, Set<String>> taken = new EnumMap<>(Rule.Kind.class);
        for (List<Token> tokens = reader.skim(); !tokens.isEmpty(); tokens = reader.skim()) {
            Rule rule = ruleOf(tokens, request);
            if (rule.kind() != Rule.Kind.STREAM_CHANGE
                    && rule.kind() != Rule.Kind.TEAM
                    && !taken.computeIfAbsent(rule.kind(), kind -> new HashSet<>())
                            .add(rule.name().key())) {
                throw rule.refusal(
                        ErrorCode.BAD_SQL,
                        "there is an earlier " + rule.head() + " " + rule.name().sql() + "; keep only one");
            }
            rules.add(rule);
        }
        return new RuleSet(options.contains("PRUNE"), options.contains("DRY RUN"), afresh, rules);
    }

    /** The clause is empty, or begins with its word. */
    private static Afresh afreshOf(List<Token> clause) {
        if (clause.size() == 2 && clause.get(1).getText().equals("*")) {
            return new Afresh(true, Set.of());
        } else if (clause.size() % 2 != 0) {
            throw SqlErrors.bad(clause.get(clause.size() - 1), USAGE);
        }
        Set<String> keys = new HashSet<>();
        for (int at = 1; at < clause.size(); at += 2) {
            if (at > 1 && !clause.get(at - 1).getText().equals(",")) {
                throw SqlErrors.bad(clause.get(at - 1), USAGE);
            }
            keys.add(Tokens.name(clause.get(at)).key());
        }
        return new Afresh(false, keys);
    }

    /** A row of the reply, in words. */
    public static String lineOf(List<@Nullable Object> row) {
        return row.get(0) + " " + row.get(1) + " " + row.get(2) + (row.get(3) == null ? "" : ": " + row.get(3));
    }

    /** Kind by kind. */
    public List<Rule> of(Rule.Kind... kinds) {
        return Stream.of(kinds)
                .flatMap(kind -> rules.stream().filter(rule -> rule.kind() == kind))
                .toList();
    }

    private static Rule ruleOf(List<Token> tokens, String request) {
        int noun = hasAt(tokens, 1, SqlLexer.OR, SqlLexer.REPLACE) ? 3 : 1;
        int name = noun + (hasAt(tokens, noun + 1, SqlLexer.IF, SqlLexer.NOT, SqlLexer.EXISTS) ? 4 : 1);
        Rule.Kind kind = name < tokens.size()
                ? KINDS.get(List.of(tokens.get(0).getType(), tokens.get(noun).getType()))
                : null;
        if (kind == null) {
            new StrictParser().parse(tokens);
            throw SqlErrors.bad(
                    tokens.get(0),
                    "only CREATE and ALTER can be applied, since they say what should exist; send this statement by itself");
        }
        Token first = tokens.get(name);
        return new Rule(
                kind,
                tokens.get(0).getText() + " " + tokens.get(noun).getText(),
                Tokens.name(first),
                request.substring(
                        first.getStartIndex(), tokens.get(tokens.size() - 1).getStopIndex() + 1),
                new Splice.Origin("", first.getLine(), first.getCharPositionInLine()));
    }

    private static boolean hasAt(List<Token> tokens, int from, int... types) {
        return from + types.length <= tokens.size()
                && IntStream.range(0, types.length)
                        .allMatch(at -> tokens.get(from + at).getType() == types[at]);
    }
}
