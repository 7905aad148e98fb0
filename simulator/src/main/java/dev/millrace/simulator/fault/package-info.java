/** What goes wrong in a run. Faults overlap freely, except that only one disk is damaged at a time. */
package dev.millrace.simulator.fault;
