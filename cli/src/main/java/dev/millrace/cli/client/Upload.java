package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.input.RecordFile;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsDigest;
import java.security.SecureRandom;

/**
 * Sends a file's parts to a stream, less the rows that it took before. Those must read as they did then, value for value, so a
 * file may be mended below them, but not changed among them or read in another way.
 */
final class Upload {
    private final Delivery delivery;
    private final FileSource file;
    private final Pieces pieces;
    private final long command = new SecureRandom().nextLong();
    private boolean restarts;
    private String source = "";
    private RowsDigest rowsRead;
    private FilePosition partsRead = FilePosition.NO_PARTS;
    private FilePosition stored = FilePosition.START;
    /** Empty while the cluster keeps no position. */
    private String storedText = "";

    private long sentBefore;

    Upload(Delivery delivery, FileSource file, Pieces pieces, Schema schema, boolean restarts) {
        this.delivery = delivery;
        this.file = file;
        this.restarts = restarts;
        this.pieces = pieces;
        rowsRead = new RowsDigest(schema.types());
    }

    void send(RecordFile.Part<EncodedRows> part) {
        partsRead = partsRead.after(part);
        if (source.isEmpty()) {
            source = file.find(part, restarts);
            noteStored(delivery.position(source));
        }
        pieces.send(
                passOverTaken(part.content()),
                (first, rest) -> tryToSend(first) ? rest.after(first) : passOverNewlyTaken(rest));
    }

    /** To be called at the file's end. */
    void checkComplete() {
        if (!restarts && read().count() < stored.count()) {
            throw changed();
        }
    }

    /** To be called once the user has been told that all is sent. From then on, a file with no name is new again. */
    void forget() {
        if (!FileSource.isNamed(source) && !storedText.isEmpty()) {
            delivery.tryToMove(source, storedText, "");
        }
        file.forgetPointers();
    }

    long sentBefore() {
        return sentBefore;
    }

    private EncodedRows passOverNewlyTaken(EncodedRows rows) {
        EncodedRows rest = passOverTaken(rows);
        if (rest.rowCount() == rows.rowCount() && !restarts) {
            throw new CommandFailure("another command is sending this file to " + delivery.stream());
        }
        return rest;
    }

    private EncodedRows passOverTaken(EncodedRows rows) {
        if (restarts || stored.count() == 0) {
            return rows;
        }
        long ahead = stored.count() - read().count();
        int taken = stored.unit() == FilePosition.Unit.PARTS
                ? (ahead >= 0 ? rows.rowCount() : 0)
                : (int) Math.max(0, Math.min(ahead, rows.rowCount()));
        EncodedRows rest = rowsRead.add(rows, taken);
        if (read().count() == stored.count() && !read().equals(stored)) {
            throw changed();
        }
        sentBefore += taken;
        return rest;
    }

    /** How far the file has been read, in the unit of the stored position. */
    private FilePosition read() {
        return stored.unit() == FilePosition.Unit.PARTS ? partsRead : FilePosition.of(rowsRead);
    }

    /** The last request of a command that was killed may have moved the position since it was read. */
    private boolean tryToSend(EncodedRows rows) {
        if (storedText.isEmpty() && !tryToBegin()) {
            return false;
        }
        RowsDigest through = rowsRead.copy();
        through.add(rows, rows.rowCount());
        String to = FilePosition.of(through).textOf(command);
        try {
            delivery.send(rows, new Condition.Move(source, storedText, to));
        } catch (MillraceException error) {
            if (error.code() != ErrorCode.POSITION_MOVED) {
                throw error;
            }
            noteStored(delivery.position(source));
            return false;
        }
        rowsRead = through;
        noteStored(to);
        restarts = false;
        return true;
    }

    /** No rows go from the empty position, since a finished file returns to it. */
    private boolean tryToBegin() {
        String start = FilePosition.START.textOf(command);
        boolean begun = delivery.tryToMove(source, "", start);
        noteStored(begun ? start : delivery.position(source));
        return begun;
    }

    private void noteStored(String text) {
        storedText = text;
        stored = FilePosition.parse(text);
    }

    private CommandFailure changed() {
        return new CommandFailure(
                "this file, or one at its path, has been sent before, in whole or part, and that part is now"
                        + " different: its text, an option that says how to read it, or the stream's columns have changed."
                        + " Nothing more was sent. Give --restart to send it all, beside the records that were accepted");
    }
}
