package dev.millrace.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a {@link RegexTree}. */
final class RegexReader {
    private static final Pattern LONG_ATOM = Pattern.compile("(?s)\\[(?:\\[:\\w+:]|[^]])*+]|\\\\x\\{\\w+}|\\\\.");

    /** To RE2, a bound with a leading zero is plain text. */
    private static final Pattern QUANTIFIER = Pattern.compile("(?:([*+?])|\\{(0|[1-9]\\d*)(,(0|[1-9]\\d*)?)?})(\\?)?");

    private final String source;
    private int at;
    private int groups;

    private RegexReader(String source) {
        this.source = source;
    }

    static RegexTree.Choice read(String inRe2) {
        return new RegexReader(inRe2).readChoice();
    }

    private RegexTree.Choice readChoice() {
        List<List<RegexTree>> branches = new ArrayList<>();
        do {
            List<RegexTree> parts = new ArrayList<>();
            while (at < source.length() && source.charAt(at) != '|' && source.charAt(at) != ')') {
                parts.add(withQuantifiers(source.charAt(at) == '(' ? readGroup() : readAtom()));
            }
            branches.add(parts);
        } while (skip("|"));
        return new RegexTree.Choice(branches);
    }

    private RegexTree readGroup() {
        int number = !skip("(?:") && skip("(") ? ++groups : 0;
        RegexTree group = new RegexTree.Group(readChoice(), number);
        at++;
        return group;
    }

    private RegexTree readAtom() {
        int from = at;
        at += Character.charCount(source.codePointAt(from));
        if (source.charAt(from) == '[' || source.charAt(from) == '\\') {
            Matcher found = LONG_ATOM.matcher(source).region(from, source.length());
            at = found.lookingAt() ? found.end() : at;
        }
        String spelling = source.substring(from, at);
        return switch (spelling) {
            case "^", "\\A" -> RegexTree.Anchor.START;
            case "$", "\\z" -> RegexTree.Anchor.END;
            case "\\b" -> RegexTree.Anchor.WORD_EDGE;
            case "\\B" -> RegexTree.Anchor.NO_WORD_EDGE;
            default -> new RegexTree.Atom(spelling);
        };
    }

    private RegexTree withQuantifiers(RegexTree part) {
        if (at == source.length() || "*+?{".indexOf(source.charAt(at)) < 0) {
            return part;
        }
        Matcher quantifier = QUANTIFIER.matcher(source).region(at, source.length());
        if (!quantifier.lookingAt()) {
            return part;
        }
        at = quantifier.end();
        String sign = quantifier.group(1);
        int least = sign != null ? (sign.equals("+") ? 1 : 0) : Integer.parseInt(quantifier.group(2));
        String limit =
                sign != null ? (sign.equals("?") ? "1" : null) : quantifier.group(quantifier.group(3) == null ? 2 : 4);
        int most = limit == null ? RegexTree.ENDLESS : Integer.parseInt(limit);
        return withQuantifiers(new RegexTree.Repeat(part, least, most, quantifier.group(5) != null));
    }

    private boolean skip(String text) {
        boolean found = source.startsWith(text, at);
        at += found ? text.length() : 0;
        return found;
    }
}
