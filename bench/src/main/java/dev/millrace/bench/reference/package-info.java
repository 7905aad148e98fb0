/**
 * The serial reference: what each of the storm's queries must return, computed from the regenerated input in offset
 * order. It shares no code with the engine, and works another way: a window is the difference of two running totals.
 * No request or query spans regions, so each region is computed by itself.
 */
package dev.millrace.bench.reference;
