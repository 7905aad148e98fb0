package dev.millrace.records.text;

import dev.millrace.records.MillraceException;

/**
 * What a CSV body's records show of how it is written, in which all of them must agree, and so must all the parts of one file.
 *
 * <p>Each has as many fields as the others. That may be more than the header names, if every line ends in a separator. But one longer record may
 * have a value with a separator in it, which has moved the rest into the wrong columns.
 */
public final class CsvStyle {
    private final Dialect dialect;
    private final DecimalCommas decimalCommas;

    /** The first record's line and fields, or 0 until there is one. */
    private long firstLine;

    private int fields;
    private boolean hasSeveral;

    public CsvStyle(Dialect dialect) {
        this.dialect = dialect;
        decimalCommas = new DecimalCommas(dialect);
    }

    DecimalCommas decimalCommas() {
        return decimalCommas;
    }

    void onRecord(long line, int fieldCount) {
        if (fields == 0) {
            firstLine = line;
            fields = fieldCount;
        } else if (fieldCount == fields) {
            hasSeveral = true;
        } else if (fieldCount < fields && !hasSeveral) {
            throw uneven(firstLine, fields, "the next record has " + fieldCount);
        } else {
            throw uneven(line, fieldCount, "the record before it has " + fields);
        }
    }

    /**
     * To be called once the whole body has been read.
     *
     * @param earlier that of the same input's earlier parts, to which this is added
     */
    public void checkUnambiguous(CsvStyle earlier) {
        if (earlier.fields == 0) {
            earlier.fields = fields;
        } else if (fields != 0 && fields != earlier.fields) {
            throw uneven(firstLine, fields, "the record before it has " + earlier.fields);
        }
        decimalCommas.checkUnambiguous(earlier.decimalCommas);
    }

    private MillraceException uneven(long line, int fieldCount, String contrast) {
        return TextBody.fault(
                line,
                "it has " + fieldCount + " fields, and " + contrast
                        + ", so values may be in the wrong columns. A value that has the separator in it needs quotes"
                        + dialect.advise("If the line is a total or a note, give its start to --skip-lines"));
    }
}
