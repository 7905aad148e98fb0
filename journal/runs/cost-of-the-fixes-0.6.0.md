# What the fixes of 0.6.0 cost

The storm ran on a quiet 32-core EPYC VM, alternately at 362e340d and at 5463c329, which has most of the fixes. Each run had a new seed. All six passed, with no wrong, missing or marked window.

```sh
./millrace bench storm --nodes 3 --cpus 0-7 --rate 1e7 --warmup 20 --seconds 20
```

| | 0.5.0 | With the fixes |
|---|---|---|
| The storm's worst 5 s, ms | 103, 117, 134 | 114, 128, 146 |
| The calm's worst 5 s, ms | 146, 188, 219 | 208, 197, 188 |
| Cores | 4.20, 4.40, 5.09 | 4.52, 4.71, 4.99 |

The medians lie inside 0.5.0's range. But both builds slowed from run to run, and in each pair the storm was 11 or 12 ms later with the fixes. Since 0.5.0 always ran first, a steady drift would explain about 8 ms of that.
So a cost of up to a tenth in delay, and 7% in cores, is not ruled out. No fix was timed alone.
