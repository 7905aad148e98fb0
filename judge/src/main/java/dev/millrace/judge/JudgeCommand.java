package dev.millrace.judge;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;

/** Prints the verdict on a history. It exits with 1 if a promise was broken, and with 2 if the history cannot be read. */
public final class JudgeCommand {
    private JudgeCommand() {}

    public static void main(String[] args) {
        if (args.length != 1) {
            System.err.println("Usage: judge/run FILE");
            System.exit(2);
        }
        try (Reader text = Files.newBufferedReader(Path.of(args[0]))) {
            Verdict verdict = Judge.of(HistoryFile.read(text));
            System.out.print(verdict.report());
            System.exit(verdict.breaches().isEmpty() ? 0 : 1);
        } catch (IOException | IllegalArgumentException e) {
            System.err.println(args[0] + " cannot be judged: " + e);
            System.exit(2);
        }
    }
}
