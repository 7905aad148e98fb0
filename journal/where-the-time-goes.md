# Where the storm's time goes, at full size

## The question

On the brief's 300 two-core machines, from 2M to 10M records a second, what do machines do while a result is on its way, and which ones is it waiting for? The speed work is to be chosen from the answer.
One machine cannot say: its nodes share cores, a disk and loopback, so none is slower than another, and no time goes to links. A smaller fleet has neither the tree's second level nor 250 idle nodes.
The same run shows whether [waiting only for the nodes that serve a stream](sick-machines.md) ends the marks that half of all windows had there with no fault.
