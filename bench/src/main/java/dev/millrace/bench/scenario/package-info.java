/** Variations on the storm. Each brings its own defaults, its changes to the run, and its pass mark. */
package dev.millrace.bench.scenario;
