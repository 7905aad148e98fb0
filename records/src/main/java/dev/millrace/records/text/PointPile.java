package dev.millrace.records.text;

import dev.millrace.records.Condition;
import dev.millrace.records.Condition.SeriesPoints;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Gathers one stream's rows from a body of line protocol, with what the log needs to judge each of their lines. */
final class PointPile {
    final PointWriter writer;

    private final boolean isTable;
    private final LineScanner line;
    private final PointFingerprints fingerprints;
    private final Precision precision;
    private final ByteWriter lines = new ByteWriter();

    /** The fingerprints as written, through the last line that was respelt. */
    private final ByteWriter asWritten = new ByteWriter();

    private final ByteWriter places = new ByteWriter();
    private final IntStream.Builder joined = IntStream.builder();
    private final IntStream.Builder spans = IntStream.builder();
    private final ByteWriter fields = new ByteWriter();
    private final Map<BitSet, Integer> numbersOfFields = new HashMap<>();
    private long series;
    private long stamp;

    PointPile(Schema schema, LineScanner line, PointFingerprints fingerprints, Precision precision) {
        this.line = line;
        this.fingerprints = fingerprints;
        this.precision = precision;
        isTable = schema.isTable();
        writer = new PointWriter(schema, line);
    }

    /** Notes the line that the writer has just taken. */
    void noteLine(boolean continuesRow) {
        if (continuesRow) {
            joined.add(lines.size() / Condition.Points.BYTES_EACH);
        }
        spans.add(line.measurement.start);
        spans.add(line.pointEnd());
        long before = stamp;
        if (line.stamp.isEmpty()) {
            fingerprints.addUnstamped(lines);
            series = isTable ? writer.keyHash() : fingerprints.tagsHash();
            stamp = SeriesPoints.UNSTAMPED;
        } else {
            boolean isRespelt = fingerprints.addStamped(lines);
            series = isTable ? writer.keyHash() : fingerprints.tagsHash();
            stamp = precision.toNanos(writer.stamp());
            if (isRespelt) {
                copyThrough(lines.size() - Condition.Points.BYTES_EACH);
                fingerprints.addAsWritten(asWritten);
            }
        }
        places.putLong(series).putSigned(stamp - before);
        if (stamp == SeriesPoints.UNSTAMPED) {
            places.putLong(series);
        }
        noteFields(writer.fieldColumns());
    }

    private void noteFields(BitSet columns) {
        Integer known = numbersOfFields.get(columns);
        if (known != null) {
            fields.putUnsigned(known);
        } else {
            fields.putUnsigned(numbersOfFields.size()).putBytes(Bytes.of(columns.toByteArray()));
            numbersOfFields.put((BitSet) columns.clone(), numbersOfFields.size());
        }
    }

    /** Of the line that was last noted. */
    void noteIn(SplitPoints splits) {
        if (line.stamp.isEmpty() && writer.isDeletion()) {
            splits.noteDeletion(series);
        } else if (line.stamp.isEmpty()) {
            splits.noteUnstamped(line.measurement.start, series, (BitSet)
                    writer.fieldColumns().clone());
        } else {
            splits.noteStamped(line.measurement.start, SeriesPoints.pointOf(series, stamp));
        }
    }

    LineProtocol.Taken finish() {
        if (asWritten.size() > 0) {
            copyThrough(lines.size());
        }
        return new LineProtocol.Taken(
                writer.finish(),
                new SeriesPoints(
                        new Condition.Points(lines.view()),
                        asWritten.size() > 0 ? new Condition.Points(asWritten.view()) : null,
                        places.putRaw(fields.view()).view(),
                        joined.build().toArray(),
                        /* checksUnstamped= */ false),
                spans.build().toArray());
    }

    /** Those that were not respelt are the same in both. */
    private void copyThrough(int length) {
        asWritten.putRaw(lines.view().slice(asWritten.size(), length - asWritten.size()));
    }
}
