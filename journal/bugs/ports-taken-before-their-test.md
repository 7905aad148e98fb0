# A test's port was taken before its node could listen

## How it showed
`NodeProcessTest.aRunningNodeHaltsWhenAWriteFails` failed once in a full build on a busy machine: the node exited with 1 and
`cannot listen on 127.0.0.1:34040: Address already in use`.

## Cause
The server tests' `FreePorts` asked the system for a port, closed it, and handed it on. The system gives outgoing connections their ports from the same range,
so any client on the machine could take it, or the one after it, in the half second that a JVM needs to start. Every test that uses `FreePorts` was exposed.

## Fix
`FreePorts` takes ports in turn from 10,000 to 19,999, below that range, for all tests and for the benchmark. No test's assertions changed.

## Test
`FreePortsTest` fails with the old choice.

## Cost
None in the product.

A node's warm-up picks its throwaway ports the old way (`Machine.freeAddresses`). It binds them at once in the same process, and a clash there only fails the warm-up. Ports below that range could be those of a real node that is about to start, so it was left.
