/** How every command spells what it prints, for people and as JSON. Users' text cannot steer a terminal. */
package dev.millrace.cli.output;
