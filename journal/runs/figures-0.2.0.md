# The runs behind release 0.2.0's figures

[docs/performance.md](../../docs/performance.md) has the commands, the machines and the summary. The release's figures are from cda5560d. Delays are p99s in ms.
Runs were short, with 20 s of storm, and most settings ran once, so none is the worst of three standard runs.

## On 32-core Zen 3 VMs

The first twelve ran on one VM, two at a time, with a 30 s calm. The first two lost 74 s of processor time to the host, and the other pairs 2 to 15 s.
The last three ran alone on another, with a 40 s calm. No finished run had a wrong or missing result. 0.1.0's verdict, which ignores the calm, passed two runs.

| Commit | M/s | Seed | `worst_5s` | `cold` | `alerts` | `ack` | `calm` | Cores |
|---|---|---|---|---|---|---|---|---|
| a65595e | 2 | 110607 | 335 | 315 | 243 | 91 | 5,023 | 4.90 |
| a65595e | 2 | 289106 | 217 | 204 | 109 | 65 | 4,603 | 4.45 |
| a65595e | 2 | 804541 | 208 | 172 | 103 | 55 | 4,219 | 4.30 |
| cda5560d | 2 | 933362 | 164 | 160 | 85 | 46 | 492 | 4.71 |
| cda5560d | 2 | 837136 | 193 | 189 | 120 | 59 | 796 | 4.77 |
| cda5560d | 2 | 458896 | 132 | 126 | 66 | 40 | 800 | 4.55 |
| a65595e | 20 | 933366 | 12,031 | 12,007 | 11,039 | 10,327 | 12,239 | 6.57 |
| a65595e | 20 | 483624 | 9,279 | 9,247 | 8,527 | 6,311 | 10,639 | 6.54 |
| a65595e | 20 | 69368 | 6,879 | 6,867 | 6,279 | 3,047 | 8,199 | 6.65 |
| cda5560d | 20 | 976041 | 11,007 | 10,943 | 9,799 | 2,531 | 1,669 | 7.20 |
| cda5560d | 20 | 983587 | 9,663 | 9,647 | 8,495 | 921 | 2,575 | 7.26 |
| cda5560d | 20 | 458931 | 5,471 | 5,431 | 4,923 | 405 | 2,485 | 7.40 |
| 872f0cca | 20 | 455473 | 10,431 | 10,383 | 9,247 | 2,911 | 6,331 | 7.40 |
| 872f0cca | 30 | | Cut off after 115 s, unchecked | | | | | |
| 872f0cca | 5, CSV | 465738 | 1,735 | 1,725 | 867 | 144 | 6,535 | 6.83 |

Between the last three, Flink 2.3 ran the storm's queries as data on the same 8 cores, with no ingest, copies or subscribers, and its answers unchecked.
It held 1.5M/s with a p99 of 28 ms on 6.1 cores, and fell behind at 2.5M/s and 3M/s. Millrace's highest rate was not found there, so there is no ratio.

## 24 machines and faults

The four runs on 24 machines had seeds 47910 to 47913, plain and shuffled in turn, on one cluster. The drivers' own lag had a p99 of 2 ms at most.
The kills had seeds 233965, 149045, 101808 (leader) and 180516, and the pauses 194557, 924923 (leader), 344629 and 133442.
All are at cda5560d, and accepted everything with no wrong or missing result. The longest stall was 960 ms for a result and 1,149 ms for an ack.

## Aborted runs

At 488253b7, before nodes warmed up for longer, all three runs of `assets` and nine of ten of `drawn` were aborted in the calm. Either an ack said
that records were too late for their windows, or a churned query was dropped while it was behind.

Eight of those runs then reported wrong or missing windows. The driver aborts on a late ack before it notes that request, so the reference
lacks records that the cluster accepted. That would explain windows that differ. We did not show that it explains all of them, or the missing ones.
At cda5560d, two runs of `assets` on warm nodes and four of `drawn` finished with every answer right. The seeds that failed were not run again.

## On pairs of 8-core VMs

"Storm p99" is the worst bounded class in the storm, and "Calm p99" the calm's worst 5 s. Cores are by the nodes' own account. "Warm" nodes had served a run before.
Runs that we interrupted, to change the plan or to stop, are left out.

| Workload | M/s | Commit | Pair | Calm, s | Seed | Storm p99 | Ack p99 | Calm p99 | Cores | Wrong, missing |
|---|---|---|---|---|---|---|---|---|---|---|
| assets | 2 | 488253b7 | D | 40 | 522125 | Aborted: late records | | | | 32681, 114637 |
| assets | 1 | 488253b7 | D | 40 | 480998 | Aborted: late records | | | | 9876, 219726 |
| assets | 0.5 | 488253b7 | D | 40 | 446798 | Aborted: late records | | | | 12018, 161229 |
| assets | 0.5 | cda5560d, warm | D | 40 | 896586 | 375 | 164 | 295 | 4.9 | 0, 0 |
| assets | 0.25 | cda5560d, warm | D | 40 | 732732 | 279 | 128 | 527 | 4.0 | 0, 0 |
| drawn | 2 | 488253b7 | E | 40 | 102165 | Aborted: late records | | | | 0, 0 |
| drawn | 2 | 488253b7 | F | 40 | 744320 | Aborted: a dropped query | | | | 0, 0 |
| drawn | 2 | 488253b7 | G | 40 | 53605 | Aborted: late records | | | | 30776, 0 |
| drawn | 1 | 488253b7 | E | 40 | 907012 | 1,527 | 207 | 3,439 | 4.5 | 0, 0 |
| drawn | 1 | 488253b7 | F | 40 | 869815 | Aborted: a dropped query | | | | 0, 0 |
| drawn | 1 | 488253b7 | G | 40 | 97692 | Aborted: late records | | | | 0, 109829 |
| drawn | 0.5 | 488253b7 | A | 40 | 815540 | Aborted: late records | | | | 48456, 13172 |
| drawn | 0.5 | 488253b7 | C | 40 | 971466 | Aborted: a dropped query | | | | 0, 0 |
| drawn | 0.5 | 488253b7 | D | 40 | 295173 | Aborted: late records | | | | 20926, 91486 |
| drawn | 0.5 | 488253b7 | F | 40 | 993760 | Aborted: late records | | | | 18364, 0 |
| drawn | 0.5 | cda5560d | E | 40 | 551592 | 22,319 | 22,319 | 17,279 | 5.5 | 0, 0 |
| drawn | 0.5 | cda5560d | G | 40 | 110581 | 3,487 | 438 | 5,119 | 5.5 | 0, 0 |
| drawn | 0.125 | cda5560d | E | 40 | 947783 | 232 | 96 | 2,095 | 3.5 | 0, 0 |
| drawn | 0.5 | cda5560d, warm | D | 40 | 754441 | 4,703 | 369 | 3,807 | 5.3 | 0, 0 |
| fleet | 2 | 488253b7 | B | 20 | 729395 | 17,023 | 15,687 | 14,783 | 5.5 | 0, 0 |
| fleet | 0.5 | 488253b7 | B | 40 | 190592 | 389 | 119 | 6,015 | 4.7 | 0, 0 |
| fleet | 0.25 | 488253b7 | B | 40 | 687263 | 188 | 69 | 5,439 | 4.2 | 0, 0 |
| fleet | 0.25 | 488253b7 | B | 40 | 432800 | 169 | 87 | 6,047 | 4.3 | 0, 0 |
| fleet | 0.5 | cda5560d | B | 40 | 517522 | 242 | 90 | 2,287 | 4.3 | 0, 0 |
| fleet | 0.25 | cda5560d | B | 40 | 862900 | 219 | 93 | 2,463 | 4.2 | 0, 0 |
| fleet, 159000 near misses | 0.25 | cda5560d | B | 40 | 791138 | 5,311 | 3,967 | 9,279 | 4.8 | 0, 0 |
| latency | 2 | 488253b7 | C | 40 | 610044 | 703 | 145 | 7,071 | 4.8 | 0, 0 |
| latency | 1 | 488253b7 | C | 40 | 730790 | 329 | 122 | 8,319 | 4.5 | 0, 0 |
| latency | 0.5 | 488253b7 | C | 40 | 93070 | 317 | 110 | 6,207 | 4.0 | 0, 0 |
| latency | 1 | cda5560d | C | 40 | 996445 | 475 | 169 | 3,663 | 4.5 | 0, 0 |
| latency | 0.5 | cda5560d | C | 40 | 748979 | 267 | 121 | 2,959 | 4.2 | 0, 0 |
| new-shape | 2 | 488253b7 | E | 40 | 966887 | 1,335 | 268 | 779 | 3.5 | 0, 0 |
| new-shape | 2 | 488253b7 | E | 40 | 186949 | 1,561 | 543 | 735 | 3.9 | 0, 0 |
| new-shape | 2 | cda5560d | E | 40 | 56140 | 1,023 | 631 | 351 | 3.9 | 0, 0 |
| payments | 2 | 488253b7 | D | 40 | 964457 | 29,503 | 29,503 | 19,327 | 5.4 | 0, 0 |
| payments | 0.5 | 488253b7 | D | 40 | 427032 | 679 | 208 | 5,791 | 4.8 | 0, 0 |
| payments | 0.25 | 488253b7 | D | 40 | 105951 | 451 | 142 | 9,215 | 4.5 | 0, 0 |
| payments | 0.125 | 488253b7 | D | 40 | 383415 | 202 | 81 | 6,623 | 3.9 | 0, 0 |
| payments | 0.25 | cda5560d, warm | D | 40 | 769274 | 319 | 107 | 291 | 4.1 | 0, 0 |
| payments | 0.125 | cda5560d, warm | D | 40 | 367023 | 236 | 86 | 325 | 3.5 | 0, 0 |
| process | 2 | 488253b7 | B | 40 | 307328 | 38,879 | 38,879 | 21,247 | 5.5 | 0, 0 |
| process | 0.5 | 488253b7 | B | 40 | 870263 | 2,383 | 437 | 8,095 | 5.5 | 0, 0 |
| process | 0.25 | 488253b7 | B | 40 | 340429 | 317 | 129 | 6,911 | 4.9 | 0, 0 |
| process | 0.25 | cda5560d | B | 40 | 631477 | 307 | 89 | 2,751 | 4.2 | 0, 0 |
| process | 0.125 | cda5560d | B | 40 | 556563 | 131 | 54 | 2,007 | 3.7 | 0, 0 |
| storm | 10 | 488253b7 | G | 40 | 948695 | 9,279 | 1,967 | 9,663 | 5.3 | 0, 0 |
| storm | 2.5 | 488253b7 | G | 40 | 410291 | 434 | 149 | 5,311 | 4.3 | 0, 0 |
| storm | 2 | 488253b7 | A | 20 | 832895 | 1,775 | 385 | 5,471 | 4.8 | 0, 0 |
| storm | 2 | 488253b7 | A | 40 | 186087 | 345 | 130 | 4,799 | 4.5 | 0, 0 |
| storm | 2 | 488253b7 | B | 20 | 488469 | 2,727 | 192 | 6,303 | 4.9 | 0, 0 |
| storm | 2 | 488253b7 | B | 40 | 894475 | 559 | 170 | 4,671 | 4.6 | 0, 0 |
| storm | 2 | 488253b7 | C | 20 | 823512 | 2,014 | 261 | 6,495 | 4.8 | 0, 0 |
| storm | 2 | 488253b7 | C | 40 | 827035 | 311 | 101 | 5,727 | 4.4 | 0, 0 |
| storm | 2 | 488253b7 | D | 20 | 754264 | 375 | 145 | 4,543 | 4.7 | 0, 0 |
| storm | 2 | 488253b7 | D | 40 | 795776 | 295 | 99 | 5,983 | 4.0 | 0, 0 |
| storm | 2 | 488253b7 | E | 20 | 955122 | 214 | 89 | 1,055 | 3.8 | 0, 0 |
| storm | 2 | 488253b7 | E | 40 | 422602 | 220 | 65 | 907 | 3.1 | 0, 0 |
| storm | 2 | 488253b7 | F | 20 | 259531 | 211 | 94 | 6,143 | 4.1 | 0, 0 |
| storm | 2 | 488253b7 | F | 40 | 633206 | 220 | 82 | 3,903 | 3.6 | 0, 0 |
| storm | 2 | 488253b7 | G | 20 | 872856 | 6,463 | 2,711 | 8,575 | 4.8 | 0, 0 |
| storm | 2 | 488253b7 | G | 40 | 594238 | 883 | 444 | 8,895 | 4.5 | 0, 0 |
| storm | 1.25 | 488253b7 | G | 40 | 304881 | 307 | 123 | 6,143 | 4.2 | 0, 0 |
| storm | 2 | cda5560d | A | 40 | 757831 | 275 | 94 | 1,055 | 4.0 | 0, 0 |
| storm | 2 | cda5560d | B | 40 | 864404 | 241 | 82 | 679 | 4.3 | 0, 0 |
| storm | 2 | cda5560d | C | 40 | 765113 | 383 | 135 | 947 | 4.5 | 0, 0 |
| storm | 2 | cda5560d | D | 40 | 722145 | 197 | 70 | 443 | 3.6 | 0, 0 |
| storm | 2 | cda5560d | E | 40 | 641470 | 203 | 52 | 421 | 3.3 | 0, 0 |
| storm | 2 | cda5560d | G | 40 | 839848 | 200 | 83 | 599 | 4.1 | 0, 0 |
| storm, CSV | 10 | 488253b7 | F | 20 | 971005 | 20,383 | 20,383 | 5,823 | 4.5 | 0, 0 |
| storm, CSV | 4 | 488253b7 | F | 40 | 283820 | 703 | 142 | 2,447 | 4.4 | 0, 0 |
| storm, CSV | 2 | 488253b7 | F | 40 | 738527 | 293 | 109 | 3,535 | 4.2 | 0, 0 |
| storm, CSV | 2 | 488253b7 | F | 40 | 586419 | 285 | 93 | 2,703 | 3.8 | 0, 0 |
| storm, CSV | 2 | cda5560d | G | 40 | 378324 | 1,479 | 160 | 1,815 | 4.7 | 0, 0 |
| storm, CSV | 1 | cda5560d | G | 40 | 48003 | 253 | 95 | 551 | 4.1 | 0, 0 |
| storm, NDJSON | 6 | 488253b7 | G | 20 | 977751 | 45,151 | 45,151 | 9,727 | 4.7 | 0, 0 |
| storm, NDJSON | 3 | 488253b7 | G | 40 | 767407 | 16,191 | 15,495 | 10,559 | 5.0 | 0, 0 |
| storm, NDJSON | 0.75 | 488253b7 | G | 40 | 251750 | 497 | 162 | 3,759 | 4.3 | 0, 0 |
| storm, NDJSON | 0.375 | 488253b7 | G | 40 | 558747 | 479 | 128 | 7,071 | 4.1 | 0, 0 |
| storm, NDJSON | 1 | cda5560d | G | 40 | 423112 | 383 | 140 | 1,807 | 4.2 | 0, 0 |
| storm, NDJSON | 0.5 | cda5560d | G | 40 | 653130 | 252 | 85 | 991 | 3.9 | 0, 0 |
| storm, shuffled | 2 | 488253b7 | F | 40 | 954209 | 138 | 57 | 711 | 3.3 | 0, 0 |
| storm, shuffled | 2 | 488253b7 | F | 40 | 107177 | 279 | 76 | 2,767 | 3.8 | 0, 0 |
| storm, shuffled | 2 | 488253b7 | F | 40 | 263741 | 287 | 83 | 3,103 | 3.7 | 0, 0 |
| ticks | 2 | 488253b7 | E | 20 | 674243 | 2,959 | 1,570 | 3,295 | 4.9 | 0, 0 |
| ticks | 2 | 488253b7 | E | 40 | 853454 | 807 | 317 | 2,431 | 4.6 | 0, 0 |
| ticks | 1 | 488253b7 | E | 40 | 318493 | 209 | 68 | 1,999 | 3.8 | 0, 0 |
| ticks | 1 | 488253b7 | E | 40 | 266159 | 287 | 94 | 1,831 | 4.2 | 0, 0 |
| ticks | 2 | cda5560d | E | 40 | 854617 | 3,263 | 2,683 | 1,575 | 5.1 | 0, 0 |
| ticks | 1 | cda5560d | E | 40 | 980312 | 215 | 81 | 493 | 3.6 | 0, 0 |
| topics | 2 | 488253b7 | A | 20 | 140957 | 29,455 | 29,455 | 14,911 | 5.5 | 0, 0 |
| topics | 0.5 | 488253b7 | A | 40 | 227678 | 751 | 473 | 6,143 | 4.8 | 0, 0 |
| topics | 0.25 | 488253b7 | A | 40 | 772887 | 409 | 224 | 5,119 | 4.4 | 0, 0 |
| topics | 0.125 | 488253b7 | A | 40 | 562124 | 267 | 103 | 5,055 | 4.2 | 0, 0 |
| topics | 0.25 | cda5560d | A | 40 | 886035 | 319 | 125 | 535 | 4.3 | 0, 0 |
| topics | 0.125 | cda5560d | A | 40 | 333728 | 267 | 98 | 699 | 3.9 | 0, 0 |
| topics | 0.125 | cda5560d | A | 40 | 899950 | 263 | 80 | 507 | 3.9 | 0, 0 |
| usage | 2 | 488253b7 | C | 20 | 165233 | 5,343 | 664 | 5,247 | 5.6 | 0, 0 |
| usage | 1 | 488253b7 | C | 40 | 509074 | 1,967 | 585 | 6,559 | 5.3 | 0, 0 |
| usage | 0.5 | 488253b7 | C | 40 | 360132 | 686 | 237 | 5,983 | 5.1 | 0, 0 |
| usage | 0.25 | 488253b7 | C | 40 | 995969 | 499 | 177 | 4,575 | 4.4 | 0, 0 |
| usage | 0.25 | cda5560d | C | 40 | 472271 | 715 | 274 | 1,079 | 4.7 | 0, 0 |
| usage | 0.125 | cda5560d | C | 40 | 58452 | 305 | 104 | 887 | 3.8 | 0, 0 |
| usage | 0.0625 | cda5560d | C | 40 | 976726 | 297 | 129 | 1,055 | 3.9 | 0, 0 |
| web | 2 | 488253b7 | A | 40 | 414287 | 31,247 | 31,247 | 23,807 | 5.1 | 0, 0 |
| web | 0.5 | 488253b7 | A | 40 | 631622 | 3,215 | 577 | 8,447 | 4.9 | 0, 0 |
| web | 0.25 | 488253b7 | A | 40 | 90084 | 491 | 180 | 4,511 | 4.7 | 0, 0 |
| web | 0.25 | cda5560d | A | 40 | 945243 | 383 | 107 | 1,439 | 4.0 | 0, 0 |
| web | 0.125 | cda5560d | A | 40 | 922613 | 238 | 90 | 1,111 | 3.7 | 0, 0 |
