/** Groups as they outlive a fold: their keys as bytes, and their aggregate states over time. */
package dev.millrace.engine.group;
