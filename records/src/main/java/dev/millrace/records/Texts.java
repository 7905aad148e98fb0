package dev.millrace.records;

/** What texts take in memory. */
public final class Texts {
    private Texts() {}

    /** Of its characters. Java gives each two bytes as soon as one is outside Latin-1. */
    public static long heapBytes(String text) {
        int bits = 0;
        for (int at = 0; at < text.length(); at++) {
            bits |= text.charAt(at);
        }
        return bits > 0xFF ? 2L * text.length() : text.length();
    }
}
