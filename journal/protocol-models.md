# Models of the online split and of the tombstone horizon

Both protocols change what a disk may forget, so each was modelled in Python before any Rust was written. Each model can disable its rules one at a time, which shows whether a rule is needed.

| Model | Result with all rules | Rules whose removal went unnoticed | Not modelled |
|---|---|---|---|
| [The split](../experiments/shard-split/split_model.py) | 2,000 seeds finish 2,880 nested and competing splits without a violation. | Of 15 rules, only the agreed digest of the members | Corruption, backups, keys, clocks, forwarding and reads of several shards |
| [The horizon](../experiments/tombstone-horizon/horizon_model.py) | 3,850 seeds drop 18,461 tombstones, and no deleted memory returns. | In a few hundred seeds: the key lifetimes, the second report round, the lower clean time, the increasing time, the final cut and the compacted range's dependency | Erases, repairs, rows, conflicts, member changes, restores, splits, and whether the horizon advances |

The rules in the third column rest on reasoning alone.
