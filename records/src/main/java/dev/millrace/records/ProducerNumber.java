package dev.millrace.records;

/** What makes a request safe to send again. */
public record ProducerNumber(String producerId, long sequence) {}
