package dev.millrace.records.text;

import dev.millrace.records.MillraceException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads numbers such as 1,5 from a CSV body. Alone, 1,500 could also be fifteen hundred, and so could 1.500 in a body that
 * uses decimal commas. So they are allowed only if some number proves the convention, and none has a point, or
 * else if the dialect states the mark.
 */
final class DecimalCommas {
    private static final Pattern ONE_COMMA = Pattern.compile("[+-]?[0-9]*,[0-9]+([eE][+-]?[0-9]+)?");
    private static final Pattern COULD_BE_THOUSANDS = Pattern.compile("[+-]?[1-9][0-9]{0,2},[0-9]{3}");

    private static final Pattern GROUPED_WITH_POINT =
            Pattern.compile("[+-]?[1-9][0-9]{0,2}([,'\\h][0-9]{3})+(\\.[0-9]*)?");
    private static final Pattern GROUPED_WITH_COMMA =
            Pattern.compile("[+-]?[1-9][0-9]{0,2}([.'\\h][0-9]{3})+(,[0-9]*)?");
    private static final String ADVICE = "Give --decimal point or --decimal comma";

    private record Sighting(long line, String field, String text) {}

    private final Dialect dialect;
    private @Nullable Sighting first;
    private boolean proven;
    private @Nullable Sighting point;

    DecimalCommas(Dialect dialect) {
        this.dialect = dialect;
    }

    /** For a reader that has taken the numbers itself, none of them with a comma. This was the first with a point. */
    void onPoint(long line, String field, String number) {
        point = new Sighting(line, field, number);
    }

    long parseWhole(char[] text, int offset, int length) {
        if (dialect.decimalMark() != null) {
            char[] plain = asStated(new String(text, offset, length));
            return TextValues.parseLong(plain, 0, plain.length);
        }
        try {
            return TextValues.parseLong(text, offset, length);
        } catch (MillraceException refusal) {
            throw withAdvice(refusal, new String(text, offset, length));
        }
    }

    double parse(char[] text, int offset, int length, long line, String field) {
        if (dialect.decimalMark() != null) {
            char[] plain = asStated(new String(text, offset, length));
            return TextValues.parseDouble(plain, 0, plain.length);
        }
        for (int i = offset; i < offset + length; i++) {
            if (text[i] == '.' && point == null) {
                point = new Sighting(line, field, new String(text, offset, length));
            }
            if (text[i] == ',') {
                return parseWithComma(new Sighting(line, field, new String(text, offset, length)));
            }
        }
        try {
            return TextValues.parseDouble(text, offset, length);
        } catch (MillraceException refusal) {
            throw withAdvice(refusal, new String(text, offset, length));
        }
    }

    private MillraceException withAdvice(MillraceException refusal, String number) {
        boolean grouped = GROUPED_WITH_POINT.matcher(number).matches()
                || GROUPED_WITH_COMMA.matcher(number).matches();
        return grouped
                ? new MillraceException(
                        refusal.code(),
                        refusal.getMessage() + dialect.advise("It may have thousands separators. " + ADVICE))
                : refusal;
    }

    /** With a point for its decimal mark, if it is a number. It proves nothing about the others. */
    String plain(String number) {
        return dialect.decimalMark() == null ? number.replace(',', '.') : new String(asStated(number));
    }

    /** With a point, and nothing between its thousands. */
    private char[] asStated(String number) {
        boolean comma = dialect.decimalMark() == Dialect.DecimalMark.COMMA;
        String bare = (comma ? GROUPED_WITH_COMMA : GROUPED_WITH_POINT)
                        .matcher(number)
                        .matches()
                ? number.replaceAll(comma ? "[.'\\h]" : "[,'\\h]", "")
                : number;
        if (comma && bare.contains(".")) {
            throw TextValues.refuse(number, "has a point, and the decimal mark is a comma");
        }
        return (comma ? bare.replace(',', '.') : bare).toCharArray();
    }

    private double parseWithComma(Sighting number) {
        if (!ONE_COMMA.matcher(number.text).matches()) {
            throw TextValues.refuse(
                    number.text, "is not a number, or has thousands separators" + dialect.advise(ADVICE));
        }
        if (first == null) {
            first = number;
        }
        proven = proven || !COULD_BE_THOUSANDS.matcher(number.text).matches();
        char[] withPoint = number.text.replace(',', '.').toCharArray();
        return TextValues.parseDouble(withPoint, 0, withPoint.length);
    }

    /**
     * To be called once the whole body has been read.
     *
     * @param earlier those of the same input's earlier parts, to which these are added
     */
    void checkUnambiguous(DecimalCommas earlier) {
        boolean sawPoint = point != null || earlier.point != null;
        if (first != null && (sawPoint || !(proven || earlier.proven))) {
            String cause = sawPoint
                    ? " has a comma, but other numbers have a point"
                    : " could have a decimal comma or a thousands separator";
            throw TextBody.fault(first.line, first.field, TextBody.quote(first.text) + cause + dialect.advise(ADVICE));
        }
        if (point != null && earlier.proven) {
            throw TextBody.fault(
                    point.line,
                    point.field,
                    TextBody.quote(point.text) + " has a point, but earlier numbers have a comma"
                            + dialect.advise(ADVICE));
        }
        earlier.proven |= proven;
        earlier.point = earlier.point == null ? point : earlier.point;
    }
}
