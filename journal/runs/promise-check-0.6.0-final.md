# The last promise check of 0.6.0

**The question for 24 machines.** Does the new routing, at a size where it races, relays and reduces by its own thresholds, keep every acknowledged record and give only right windows when
the power is cut, and when partitions, pauses and lossy links last? No earlier check of this release had more than seven nodes, and one machine cannot give 24 nodes cores to spare.
