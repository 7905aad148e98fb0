/** Clients that keep to the contract, reach nodes only through their API, and write down all that they see. */
package dev.millrace.simulator.workload;
