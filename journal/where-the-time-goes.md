# Where the time goes

The [phase report](../docs/benchmarking.md#where-the-time-goes) of the standard workload at full size, before and after each large change.
