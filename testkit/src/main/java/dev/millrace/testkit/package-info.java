/** What the tests of every module share: {@link dev.millrace.testkit.KnownBug}. */
package dev.millrace.testkit;
