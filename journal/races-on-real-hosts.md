# The races on real hosts

## The question

On one machine, 24 one-core nodes now miss mostly for lack of CPU, and their slow hosts are stopped processes. The brief's machines have two cores each and are mostly idle, their links take milliseconds, and their stolen time stops the kernel too.
Do the races hold 300 ms there, and which hop is slowest now? 32 cores cannot give 48 nodes two each. That is the smallest fleet that has a tree of relays and more nodes than the first pool of homes, and it has a figure to compare with: 739 ms.
