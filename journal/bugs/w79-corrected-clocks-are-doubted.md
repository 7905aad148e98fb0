# W79: clocks that are set right are doubted

In seed 820040 all five clocks were 269 ms slow for 24 s, and four voters restarted meanwhile. When the clocks were set right, those four saw a step, and held it back for 5 minutes.
The simulator waits 60 s for a status with no problem, so `Converges` failed before any result was checked.

Nothing was tried. A node that starts with a wrong clock cannot tell a correction from a fault. The one voter that kept running could, since the step brings the others to its own time.
Believing a step on such a witness's word would mend this case, though not one in which every node restarts.
