/** Turns Avro and Protobuf messages into JSON, by the schemas that a registry has for them. So one set of rules makes rows of all three. */
package dev.millrace.registry;
