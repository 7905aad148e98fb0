# The brief's 300 machines

## The question

Does the storm, from 2M to 10M records a second, pass its verdict on 300 two-core machines, and stay under 500 ms when a rack is lost at the peak? If not, which stage is late?

One 32-core machine cannot say. It holds 24 one-core nodes, which is too few for reducers (32 folders) or for the tree's second level (256 members), and its links have no delay.
The simulated storm passes on 300 nodes, but has no compilers, collectors, HTTP or noisy hosts, and a window waits for the slowest of 300 real ones.
A smaller fleet would not do, since that tail and the second level are what is in doubt.
