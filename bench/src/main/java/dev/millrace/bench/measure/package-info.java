/** Turns what was seen into figures: delays by class and over time, and the nodes' use of the machine. */
package dev.millrace.bench.measure;
