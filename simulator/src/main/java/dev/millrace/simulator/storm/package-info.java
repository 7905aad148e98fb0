/** Real nodes under more load than some of them can take, on the fake clock: for routing and admission. */
package dev.millrace.simulator.storm;
