/** One class for each promise of the contract, and the serial reference that they judge by. */
package dev.millrace.simulator.check;
