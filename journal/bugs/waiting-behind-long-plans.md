# A request that waited behind long plans was given up

A request that waits behind a long one has its time limit renewed by each instalment. A node knew an instalment by its 25 or more changes, but one of very long queries has as few as three.
So after 4 s the waiting request got `outcome_unknown`, though the leader was well. It showed when `BulkWorkTest` was given long plans, to keep its request slow.

A tick whose new plans are as large as an instalment now counts too.
