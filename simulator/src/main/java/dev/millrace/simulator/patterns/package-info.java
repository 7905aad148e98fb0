/** Random MATCH_RECOGNIZE clauses, and what they mean. It shares no code with the planner or the engine. */
package dev.millrace.simulator.patterns;
