/** Judges promises 9 and 10 by what clients sent and heard. It knows nothing of how the product keeps them. See judge/README.md. */
package dev.millrace.judge;
