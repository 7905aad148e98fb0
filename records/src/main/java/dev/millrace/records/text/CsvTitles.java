package dev.millrace.records.text;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Schema;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Tells a title above a CSV header from a line that could be a record, which must not be dropped. */
final class CsvTitles {
    private static final Pattern NUMBER = Pattern.compile("[+\\-\u2212]?[.,]?\\d[\\d.,']*+([eE][+-]?\\d+)?");

    /** How a date, a time of day or a count since 1970 begins. */
    private static final Pattern TIME = Pattern.compile(
            "\\d{1,4}[-/. ](\\d\\d?|[a-z]{3,9})[-/. ]\\d|[a-z]{3,9} \\d\\d?,? \\d{4}|\\d\\d?:\\d\\d|[12]\\d{7}",
            Pattern.CASE_INSENSITIVE);

    private final List<String> names;

    /** For each of the header's fields. One that has no column may hold anything, as text may. */
    private final List<ColumnType> types;

    CsvTitles(Schema schema, CsvHeader header) {
        names = header.names();
        types = IntStream.of(header.columns())
                .mapToObj(column -> column == ColumnFinder.NONE
                        ? ColumnType.VARCHAR
                        : schema.columns().get(column).type())
                .toList();
    }

    boolean couldBeRecord(List<String> line) {
        List<String> fields = line.subList(0, width(line));
        return (fields.size() >= width(names) && fields.size() <= names.size())
                ? couldBeUnderHeader(fields)
                : couldBeUnderAnother(fields);
    }

    private boolean couldBeUnderHeader(List<String> fields) {
        return places(fields, this::isTime).noneMatch(at -> isLabel(fields.get(at))) && !labelsItsNumbers(fields);
    }

    /** As when a logger has gained or lost a column, and has then written its header again. */
    private boolean couldBeUnderAnother(List<String> fields) {
        List<String> given = fields.stream().filter(field -> !field.isEmpty()).toList();
        long words = given.stream()
                .filter(field -> !isValue(field) && !isNull(field))
                .count();
        long numbers = given.stream()
                .filter(NUMBER.asMatchPredicate().or(CsvTitles::isNull))
                .count();
        long dates = given.size() - words - numbers;
        long valuePlaces = places(names, this::holdsValues).count();
        long timePlaces = places(names, this::isTime).count();
        if (words > Math.max(fields.size(), names.size()) - valuePlaces) {
            return false;
        } else if (timePlaces == 0) {
            return numbers > 0;
        } else if (given.stream().anyMatch(field -> TIME.matcher(field).lookingAt())) {
            return given.size() > 1 && numbers + Math.min(dates, timePlaces) >= Math.min(2, valuePlaces);
        }
        // The time may be the column that it gained, or may count from 0.
        List<String> inPlace = valuesInPlace(fields);
        return (types.indexOf(ColumnType.TIMESTAMP) >= fields.size()
                        || (inPlace.size() > 1 && fields.size() < names.size()))
                && !inPlace.isEmpty()
                && inPlace.stream().allMatch(CsvTitles::isValue);
    }

    /** Nothing where a record would have its time, and words wherever it would have a number. */
    private boolean labelsItsNumbers(List<String> fields) {
        List<String> values = valuesInPlace(fields);
        return !values.isEmpty()
                && places(fields, this::isTime).anyMatch(at -> fields.get(at).isEmpty())
                && values.stream().allMatch(field -> Character.isLetter(field.charAt(0)) && !isNull(field));
    }

    /** What stands where a record would have its times and numbers. */
    private List<String> valuesInPlace(List<String> fields) {
        return places(fields, this::holdsValues)
                .mapToObj(fields::get)
                .filter(field -> !field.isEmpty())
                .toList();
    }

    private IntStream places(List<String> fields, IntPredicate test) {
        return IntStream.range(0, Math.min(fields.size(), types.size())).filter(test);
    }

    private boolean isTime(int place) {
        return types.get(place) == ColumnType.TIMESTAMP;
    }

    private boolean holdsValues(int place) {
        return types.get(place) != ColumnType.VARCHAR && types.get(place) != ColumnType.BOOLEAN;
    }

    static boolean isValue(String field) {
        return NUMBER.matcher(field).matches() || TIME.matcher(field).lookingAt();
    }

    private static boolean isLabel(String field) {
        return field.chars().anyMatch(Character::isLetter)
                && field.chars().noneMatch(Character::isDigit)
                && !isNull(field);
    }

    private static boolean isNull(String field) {
        return field.isEmpty() || CsvParser.isNullWord(field.toCharArray(), 0, field.length());
    }

    /** A spreadsheet pads a title with empty fields, which do not count. */
    private static int width(List<String> fields) {
        int width = fields.size();
        while (width > 0 && fields.get(width - 1).isEmpty()) {
            width--;
        }
        return width;
    }
}
