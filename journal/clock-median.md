# Which clock a replica follows

## Problem

A replica used the median of its contacts' clocks. Reading the code showed three ways in which a right clock was moved: most of its contacts were wrong, a slow half won every tie, and a heartbeat that
waited in a queue made its sender's clock look slow by that delay.

## Decisions

- **All members vote.** An unreachable one votes with its last sample, and one that was never seen agrees with the own clock. So a minority can never move a right clock. Letting unseen members abstain would also correct a wrong clock in a
  region that restarts while cut off, but would let a wrong region drag a restarted replica that reaches only it.
- **A tie goes to the half with the clock that has run longest** without a start or a jump. Keeping the own clock in a tie was rejected, because a fast half would then purge history early. If the right half
  restarts later than the wrong one, the wrong one wins; nothing distinguishes them.
- **A sample is an interval,** as in NTP. Each heartbeat echoes the receiver's monotonic time, which bounds its delay. A peer votes with the point of its interval that is nearest to the own clock.

An order statistic of clamped values is the own clock clamped between two order statistics, so a request still pays one clamp.
