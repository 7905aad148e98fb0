# E11: an export whose title lines were as wide as its header was refused

It was on the first list of known bugs.

An inverter's export has lines such as `,Total,Grid` above `Stamp,Wh,Other`. A line above the header is dropped only if it cannot be a record, and the only proof of that was
a word in the time's field. Here that field is empty.

Now a line is also a title if it has no time, and a word wherever a record would have a number. One real number beside them still makes it a possible record, and the file is refused, so
no reading is dropped. Taking any word in a numeric field for proof was rejected for that reason: it would drop a record with one bad value.

The test is `RunCommandTest.titleLinesMayBeAsWideAsTheHeader`. It costs nothing.
