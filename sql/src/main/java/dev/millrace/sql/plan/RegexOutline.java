package dev.millrace.sql.plan;

import com.google.re2j.Pattern;
import java.util.BitSet;

/**
 * What can be told of a {@link Regex} without compiling it, which takes far longer.
 *
 * @param ignoresCase whether the tree is to be matched over a text's small letters
 * @param isLazy whether a match is the first that the pattern prefers, and not the longest
 * @param size as {@link Regex#size}
 */
public record RegexOutline(RegexTree.Choice tree, boolean ignoresCase, boolean isLazy, int size) {
    public static final int ASCII = 128;

    /** RE2/J reads each place in a text a few times as it steps, and once more for each character of a fixed beginning that it seeks. */
    private static final int READS_IN_A_STEP = 8;

    /** Of a pattern and flags that a {@link Regex} has been made of. */
    public static RegexOutline of(String source, String flags) {
        boolean ignoresCase = Regex.ignoresCase(source, flags);
        RegexDialect dialect = new RegexDialect(Regex.withoutOption(source), ignoresCase);
        return new RegexOutline(RegexReader.read(dialect.inRe2()), ignoresCase, dialect.isLazy(), dialect.size());
    }

    /** The ASCII characters that a class takes. */
    public static BitSet asciiOf(RegexTree.Atom atom) {
        Pattern pattern = Pattern.compile(atom.spelling(), Pattern.DOTALL);
        BitSet taken = new BitSet(ASCII);
        for (int point = 0; point < ASCII; point++) {
            taken.set(point, pattern.matches(Character.toString(point)));
        }
        return taken;
    }

    /** The most steps that so many searches of a text can cost, where each character that is read costs the pattern's size. */
    public long mostSteps(long chars, long searches) {
        return size * (chars + 2) * (READS_IN_A_STEP + 2L * RegexTree.shortest(tree)) * searches;
    }
}
