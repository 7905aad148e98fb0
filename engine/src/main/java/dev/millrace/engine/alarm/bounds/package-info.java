/**
 * Works out what a condition can be, when each of its columns is only known to lie within some bounds.
 *
 * <p>Every step may allow too much, and never too little. So a condition that is found to be only TRUE is so for all values within the bounds.
 */
package dev.millrace.engine.alarm.bounds;
