# E3: after DROP and CREATE, a SELECT left out the earlier windows

It was on the first list of known bugs.

A subscriber to the name got both lives' windows, but `SELECT` gave only the newer one's, with no notice. `KeptResults` went back only through handovers.

It now also goes back through dropped lives with the same columns. Where it cannot, a notice says so: the earlier life had other columns, or had stopped, or
the new life's clock has yet to pass it. `ReadsAcrossLivesTest` has the cases. It costs nothing.
