/** What the tests of every module share, such as {@link dev.millrace.testkit.KnownBug}. */
package dev.millrace.testkit;
