/** One class for each promise in docs/promises.md, and the serial reference that they judge by. */
package dev.millrace.simulator.check;
