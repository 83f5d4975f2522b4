# What the uncounted memory is

## Problem

On twelve machines with 1,317 MiB, the parts `allocator` and `other` took 208 MiB at the normal load and 395 under overload. The cache gets what they leave.
