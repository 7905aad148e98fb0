# The storm on real fleets, for 0.7.0

## The questions

1. On measured time, 48 two-core machines collapse between 1M and 2M records a second. What do the machines do just below that cliff and just above it? One machine cannot say: 32 cores cannot give 48 nodes two each, and on loopback a message costs a tenth as much.
2. On arrival time, two thirds of the delay is each second's slowest request. Where does that request wait, as the client sees it, and does the client's race shorten it? That needs hosts that lose time independently. The same 48 machines are the smallest fleet with relays and more nodes than the first pool.
3. What does each race gain by itself, and which messages fill the machines? Fleets differ more than builds do, so each race is switched on and off at random, every 5 s, within one run.
4. Do the brief's 300 machines pass once the drivers are warm and subscribers have homes, and what does each race gain there? On 48 nearly every node has a duty, so a race has no idle node to go to.
5. With measured time made cheaper, do 48 machines hold the storm on it, as they do on arrival time?
6. Do 1,008 nodes keep their leader, and mark nothing? Only that many show what their reports, ticks and registrations cost.
