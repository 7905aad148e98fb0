/** The routing rules that the default is measured against. A node loads one only if {@code --router} names it. */
package dev.millrace.rivals;
