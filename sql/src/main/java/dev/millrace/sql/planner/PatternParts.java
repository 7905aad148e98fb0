package dev.millrace.sql.planner;

import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.RowPattern;
import dev.millrace.sql.plan.RowPattern.Part;
import dev.millrace.sql.plan.RowPattern.Repeat;
import dev.millrace.sql.plan.RowPattern.Skip;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.PatternFactorContext;
import dev.millrace.sql.syntax.SqlParser.PatternSeriesContext;
import dev.millrace.sql.syntax.SqlParser.QuantifierContext;
import dev.millrace.sql.syntax.SqlParser.RecognizeContext;
import dev.millrace.sql.syntax.SqlParser.RowPatternContext;
import dev.millrace.sql.syntax.SqlParser.SubsetContext;
import dev.millrace.sql.syntax.Tokens;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;

/** Checks the clauses of a MATCH_RECOGNIZE that have no expressions: PATTERN, SUBSET and AFTER MATCH SKIP. */
final class PatternParts {
    final Part whole;

    /** In the order in which the pattern first names them. */
    final List<Name> variables = new ArrayList<>();

    private final Map<String, Long> setsByName = new HashMap<>();

    PatternParts(RecognizeContext recognize) {
        whole = choice(recognize.rowPattern(), 0);
        if (whole.canBeEmpty()) {
            throw SqlErrors.bad(
                    recognize.rowPattern().start,
                    "this pattern can match no rows at all; make it need at least one, as with + in place of *");
        }
        Map<String, Long> subsets = new HashMap<>();
        for (SubsetContext subset : recognize.subset()) {
            String key = Tokens.name(subset.variable).key();
            long members = subset.members.stream().mapToLong(this::setOf).reduce(0, (one, other) -> one | other);
            if (setsByName.containsKey(key) || subsets.put(key, members) != null) {
                throw SqlErrors.bad(
                        subset.start, SqlErrors.quote(subset.variable.getText()) + " is already a pattern variable");
            }
        }
        setsByName.putAll(subsets);
    }

    /** Of a variable or a subset. */
    long setOf(NameContext variable) {
        Long set = setsByName.get(Tokens.name(variable).key());
        if (set == null) {
            throw SqlErrors.bad(
                    variable.start, SqlErrors.quote(variable.getText()) + " is not a variable of the PATTERN");
        }
        return set;
    }

    /** @param words those after AFTER MATCH SKIP */
    Skip skip(List<NameContext> words) {
        String phrase = words.stream().map(word -> Tokens.keyword(word.start)).collect(Collectors.joining(" "));
        if (words.isEmpty() || phrase.equals("PAST LAST ROW")) {
            return new Skip(Skip.Kind.PAST_LAST_ROW, 0);
        } else if (phrase.equals("TO NEXT ROW")) {
            return new Skip(Skip.Kind.TO_NEXT_ROW, 0);
        }
        boolean toFirst = phrase.startsWith("TO FIRST ");
        if (!(words.size() == 2 ? phrase.startsWith("TO ") : toFirst || phrase.startsWith("TO LAST "))) {
            throw SqlErrors.bad(
                    words.get(0).start,
                    "write AFTER MATCH SKIP and then PAST LAST ROW, TO NEXT ROW, TO FIRST variable or TO LAST variable");
        }
        return new Skip(toFirst ? Skip.Kind.TO_FIRST : Skip.Kind.TO_LAST, setOf(words.get(words.size() - 1)));
    }

    private Part choice(RowPatternContext pattern, int depth) {
        RequestPlanner.checkCount(depth, Limits.PATTERN_DEPTH, "nested groups in a pattern", pattern.start);
        List<Part> options = pattern.patternSeries().stream()
                .map(series -> series(series, depth))
                .toList();
        return checked(options.size() == 1 ? options.get(0) : new RowPattern.Choice(options), pattern.start);
    }

    private Part series(PatternSeriesContext series, int depth) {
        List<Part> parts = series.patternFactor().stream()
                .map(factor -> factor(factor, depth))
                .toList();
        return parts.size() == 1 ? parts.get(0) : new RowPattern.Series(parts);
    }

    private Part factor(PatternFactorContext factor, int depth) {
        if (factor.anchor != null) {
            throw SqlErrors.bad(
                    factor.anchor, "the anchors ^ and $ are not supported, since a stream has no first or last row");
        } else if (factor.excluded != null) {
            throw SqlErrors.bad(
                    factor.start, "{- -} is not supported; with one row for each match, parentheses do the same");
        } else if (Tokens.keyword(factor.start).equals("PERMUTE") || factor.comma != null) {
            throw SqlErrors.bad(factor.start, "PERMUTE is not supported; write the orders out, as in (A B | B A)");
        }
        Part part = factor.name() != null ? row(factor.name()) : choice(factor.group, depth + 1);
        return factor.quantifier() == null ? part : checked(repeat(part, factor.quantifier()), factor.start);
    }

    private Part row(NameContext written) {
        Name name = Tokens.name(written);
        if (!setsByName.containsKey(name.key())) {
            RequestPlanner.checkCount(
                    variables.size() + 1, Limits.PATTERN_VARIABLES, "variables in a pattern", written.start);
            setsByName.put(name.key(), 1L << variables.size());
            variables.add(name);
        }
        return new RowPattern.Row(Long.numberOfTrailingZeros(setOf(written)));
    }

    private static Part repeat(Part part, QuantifierContext quantifier) {
        String symbol = quantifier.start.getText();
        int least = quantifier.least != null ? count(quantifier.least) : symbol.equals("+") ? 1 : 0;
        int most = symbol.equals("?") ? 1 : Repeat.UNBOUNDED;
        if (quantifier.most != null) {
            most = count(quantifier.most);
        } else if (quantifier.least != null && quantifier.comma == null) {
            most = least;
        }
        if (most == Repeat.UNBOUNDED && part.canBeEmpty()) {
            throw SqlErrors.bad(quantifier.start, "a group that can match no rows cannot be repeated without a bound");
        } else if (most != Repeat.UNBOUNDED && most < Math.max(1, least)) {
            throw SqlErrors.bad(
                    quantifier.start, "a quantifier's upper bound must be at least 1, and at least its lower bound");
        }
        return new Repeat(part, least, most, quantifier.reluctant != null);
    }

    /** Any count that is past the limit becomes the least that is. */
    private static int count(Token digits) {
        return new BigInteger(digits.getText())
                .min(BigInteger.valueOf(Limits.PATTERN_SIZE + 1L))
                .intValue();
    }

    private static Part checked(Part part, Token place) {
        if (part.size() > Limits.PATTERN_SIZE) {
            throw SqlErrors.pastLimit(
                    place, Limits.PATTERN_SIZE, "rows in a pattern, with its quantifiers' bounds written out");
        }
        return part;
    }
}
