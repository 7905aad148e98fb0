/** Clients that keep to the API's rules, reach nodes only through it, and write down all that they see. */
package dev.millrace.simulator.workload;
