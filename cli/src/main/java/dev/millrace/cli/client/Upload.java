package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.input.RecordFile;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.Objects;
import java.util.function.Consumer;

/** Sends one file's parts to a stream. One request at a time keeps their order, and leaves only the last in doubt. */
final class Upload {
    /** How a part is kept from counting twice when the command is run again. */
    sealed interface Resumption {
        /** A pipe cannot be read again. */
        record None() implements Resumption {}

        /** The file is known by its first part, until it has all been sent. */
        record ByContent() implements Resumption {}

        /** The file is known by this name for as long as the stream lasts. */
        record ByName(String name) implements Resumption {}
    }

    private final MillraceClient client;
    private final String stream;
    private final Producer producer;
    private final Resumption resumption;
    private final boolean restarts;
    private final Consumer<EncodedRows> beforeSending;
    private String source = "";
    private FilePosition read = FilePosition.START;
    private FilePosition stored = FilePosition.START;
    private long accepted;
    private long sentBefore;
    private long late;

    /** @param beforeSending gets each part that has not been sent before, and may refuse it */
    Upload(
            MillraceClient client,
            String stream,
            Producer producer,
            Resumption resumption,
            boolean restarts,
            Consumer<EncodedRows> beforeSending) {
        this.beforeSending = beforeSending;
        this.client = client;
        this.stream = stream;
        this.producer = producer;
        this.resumption = resumption;
        this.restarts = restarts;
    }

    void send(RecordFile.Part<EncodedRows> part) {
        if (resumption instanceof Resumption.None) {
            beforeSending.accept(part.content());
            count(Futures.join(producer.send(part.content())));
        } else {
            sendUnlessTaken(part);
        }
        accepted += part.rowCount();
    }

    /** To be called at the file's end. */
    void checkComplete() {
        if (read.parts() < stored.parts()) {
            throw changed();
        }
    }

    /** To be called once the user has been told that all is sent. From then on, the same file is new again. */
    void forget() {
        if (resumption instanceof Resumption.ByContent && stored.parts() > 0) {
            move(new EncodedRows(Bytes.EMPTY, 0), FilePosition.START);
        }
    }

    /** The records of the parts so far, including those that were sent before. */
    long accepted() {
        return accepted;
    }

    long sentBefore() {
        return sentBefore;
    }

    long late() {
        return late;
    }

    private void sendUnlessTaken(RecordFile.Part<EncodedRows> part) {
        read = read.after(part);
        if (read.parts() == 1) {
            source = resumption instanceof Resumption.ByName named
                    ? "file-named-" + named.name()
                    : "file-" + read.text() + "-" + part.rowCount();
            readPosition();
        }
        if ((read.parts() > stored.parts() || (restarts && read.parts() == 1)) && tryToMove(part.content())) {
            return;
        }
        if (read.parts() >= stored.parts() && !read.equals(stored)) {
            throw changed();
        }
        sentBefore += part.rowCount();
    }

    /** The last request of a command that was killed may have moved the position since it was read. */
    private boolean tryToMove(EncodedRows rows) {
        beforeSending.accept(rows);
        try {
            move(rows, read);
            return true;
        } catch (MillraceException error) {
            if (error.code() != ErrorCode.POSITION_MOVED) {
                throw error;
            }
            readPosition();
            if (restarts && read.parts() == 1) {
                move(rows, read);
                return true;
            } else if (stored.parts() < read.parts()) {
                throw new CommandFailure("another command is sending this file to " + stream);
            }
            return false;
        }
    }

    private void readPosition() {
        stored = FilePosition.parse(Futures.join(client.position(stream, source)));
    }

    private void move(EncodedRows rows, FilePosition to) {
        count(Futures.join(producer.send(rows, new Condition.Move(source, stored.text(), to.text()))));
        stored = to;
    }

    private void count(Ack ack) {
        late += Objects.requireNonNullElse(ack.late(), 0);
    }

    private CommandFailure changed() {
        return new CommandFailure(
                "this file has been sent before, in whole or part, and that part is now different. Nothing more was sent."
                        + " Give --restart to send it all");
    }
}
