/** What each edition has changed, rule by rule. */
package dev.millrace.engine.time.rules;
